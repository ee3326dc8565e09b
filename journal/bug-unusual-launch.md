# Three ways to start a box ended in a traceback

**Found by.** An independent pilot deployment (a model).

**Symptom.** A closed standard output, a deleted working directory, or `ulimit -n 100`.

**Cause.** A fork flushed `sys.stdout`, every command read its working directory, and the limit on connections
became negative.

**Fix.** The first two start. The third gets a message that names the limit.

**Test.** `tests/common/test_surroundings.py`.
