# The environment for export_graph's tests, and for mypy, which needs every optional dependency.
# It has an older PyTorch, because the exporter of 2.13 needs onnx-ir 0.1.16 and onnxscript 0.6.
channels:
  - conda-forge
dependencies:
  - python=3.12
  - numpy=2
  - httpx=0.28
  - pytorch-cpu=2.10
  - onnx-ir=0.1.12
  - onnxscript=0.5.6
  - onnxruntime=1.24=*_cpu
  - safetensors=0.8
  - pytest=9
  - mypy=1.20.0
  - hatchling
  - pip
