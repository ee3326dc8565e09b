# On several cores, a model's load starved the event loop

**Found by.** The search for the cause of [late replies at a boot](bug-booting-box-replies-late.md).

**Symptom.** Beside a load that runs only Python code, a box on three cores was late with 518 of 600 requests, each on a
new connection, at 200 a second. On one core none was late.

**Cause.** Each system call of the event loop releases the GIL. A thread on another core takes it, and keeps it for
Python's switch interval of 5 ms. A request on a new connection makes about ten such calls.

**Fix.** The server's switch interval is 0.2 ms. The same run had no late request, and took at most 11 ms on the native
device. With 1 ms it took up to 43 ms.

**Cost.** A background thread that waits for the GIL wakes more often. A C call that holds the GIL is unaffected.

**Test.** `tests/box/serving/test_boot.py::test_load_that_runs_python_code_does_not_starve_the_event_loop`.
