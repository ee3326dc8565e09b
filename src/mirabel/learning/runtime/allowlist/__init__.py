"""Each ATen operator that a graph may have, and its translation to ONNX."""

from mirabel.learning.runtime.allowlist import elementwise, layers, reductions, shapes  # noqa: F401
