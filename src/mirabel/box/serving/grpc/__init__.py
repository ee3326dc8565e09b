"""The Open Inference Protocol over gRPC, on the HTTP port. Its modules need the `grpc` extra."""
