"""PyTorch modules as backbones, and their ONNX Runtime sessions. Needs the `torch` extra."""
