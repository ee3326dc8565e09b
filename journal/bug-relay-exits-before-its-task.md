# The relay exited if its box did not yet have its task

**Found by** an independent pilot deployment (a model).

**Symptom.** With `--task`, a box that booted on an older version caused exit status 2, and the camera stayed off.

**Cause.** A 404 counted as an invalid option, although a box's tasks change with its version.

**Fix.** A stream reports the error once, and waits.

**Test.** `test_stream_waits_for_its_task`.

**Cost.** A stream with a misspelled task waits too, with the box's message.
