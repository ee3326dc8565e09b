"""The inference server: HTTP, the Open Inference Protocol, batches and devices."""
