"""The model interface: backbones, task heads, model files and labelled examples."""
