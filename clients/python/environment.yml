# The development environment that scripts/install-python-environment creates.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - numpy=2
  - httpx=0.28
  # The ONNX exporter of PyTorch 2.12 and later needs a newer onnx-ir than 0.1.12.
  - pytorch-cpu=2.10
  - onnxscript=0.5
  - onnxruntime=1.24=*_cpu
  - safetensors=0.8
  - ml_dtypes
  - pytest=9
  - ruff=0.16.9
  - mypy=1.20.0
  - python-build
  - hatchling
  - pip
