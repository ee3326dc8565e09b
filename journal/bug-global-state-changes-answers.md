# State in a closure or a global let one request change later answers

**Found by.** It was a known issue with an expected failure.

**Symptom.** A module that PyTorch serves added an offset that a very bright row had raised. Every later answer had it.

**Cause.** The reset before each pass covered only what the module's attributes reach. Probes refuse global state, but only on the branches that they take.

**Fix.** The names in the code of `forward`, and of what it calls, lead to its globals, closures, default arguments and class attributes. Each pass's writes to them are undone. All variants
share them, so after the first write passes take turns, and a pass that overlapped that write is repeated. Locking from the start was rejected: a new version's first passes would delay requests.

**Cost.** With ResNet-18, 2 ms at each load and 7 us a pass, and nothing for a module that ONNX Runtime serves. Global arrays that the code names are kept twice. State inside a library's object, an iterator or a file is not reset.

**A regression.** An independent test (a model) found that a module hung if a global object of its own held the `queue.Queue` of a worker thread. The reset restored the queue's
list of waiters, so the worker never woke. Libraries' objects are now skipped at every depth. A queue in the module's own attribute had always hung so, and now keeps its waiters.

**Test.** tests/learning/test_global_state.py.
