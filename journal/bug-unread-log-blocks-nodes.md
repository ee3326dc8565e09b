# An unread log stopped a box's agent and a replica

**Found by.** An independent pilot deployment (a model).

**Symptom.** With standard error on a full pipe, a box kept version 6 while the fleet reached 9, and showed as
`silent`.

**Cause.** Only the server wrote its log from a thread. Every other process wrote on its event loop.

**Fix.** `configure_logging` replaces `sys.stderr` with a queue of 1 MiB that a thread writes. Lines beyond it are
dropped, and counted in `log_lines_dropped`. An exit waits up to 1 s for the queue.

**Other options.** A logging handler alone would leave warnings, a model's own output and a failing node's last
message blocking, and that node would then never be restarted. `O_NONBLOCK` changes the pipe for every process that
shares it, and does nothing for a file.

**Cost.** One thread in each process that has logged. A kill loses the lines that were still queued. The server now
formats a line on its loop, which for a traceback reads source files.

**Test.** `tests/common/test_background_output.py`.
