# The development environment that scripts/install-python-environment creates.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - numpy=2
  - httpx=0.28
  - pytorch-cpu=2.13
  - safetensors=0.8
  - ml_dtypes
  - pytest=9
  - ruff=0.16.9
  - python-build
  - hatchling
  - pip
