# INT8 ignored what a TorchScript loop reads

**Found by** a review of the code (a model).

**Symptom.** A TorchScript module read a convolution's output both in the next layer and inside a loop. With batch
normalisation as that layer, INT8 calibration raised `InvalidGraph`. With a ReLU and a kernel of over 1 MB, the first
INT8 candidate's features were 68% off, which is over the limit for accepting it.

**Cause.** `Int8Graph` counted only a node's own inputs as reads. So it folded the normalisation and removed the value,
or clipped the value to the ReLU's range.

**Fix.** A layer whose output a subgraph reads is neither folded nor batched. Other graphs are unchanged.

**Cost.** Such a layer lacks those two optimisations.

**Test.** tests/learning/test_int8_subgraphs.py.
