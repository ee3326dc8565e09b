# The agent and the trainer

## Four processes, not two
The first design had training and all coordinator traffic in one process, with only the training
thread at `SCHED_IDLE`. A thread that the kernel starves while it holds the GIL stops the reports and
the downloads too, so the trainer became its own process. This was reasoned, not measured. It costs
about 4 MB of copied interpreter pages per box, and 2.4 MB for the supervisor.

## Handing over the update
- **A pipe** was rejected: 2 MB needs dozens of wake-ups of the one process that may get none.
- **A file in the data directory** was rejected: the idle-priority process would take file system
  locks that the agent's fsync needs.
- **A memory file, passed as a descriptor,** is one system call. It was chosen.

The agent repeats the whole assignment rather than sending changes, so restarts need no handshake.

The trainer checkpoints at 40% and 80% of its window. That is two more encodings a round, in exchange
for an upload from a trainer that is starved or dead at the end. The gain is shown by a test
(`test_early_checkpoint_is_uploaded_when_the_trainer_is_starved`), not by a fleet-wide figure.

## Labels
The agent alone drains the server's ring, into a log that the trainer follows. Two cursors on the ring
would have saved a copy, but a restarted trainer would then have to join the log and the ring without
a gap or a repeat. Appends are not fsynced: 1,000 boxes would issue hundreds of journal commits a
second to protect the last 30 s of labels from a power loss.

## The metered step
Sleeping until a step's units have passed, and then starting the next step's count, loses whatever
the sleep overshoots. On a surging box the idle rate is a seventh of the budget, so short sleeps that
avoid the overshoot need about a dozen wake-ups a step (computed). A step now begins when its
predecessor completes on the device, with a lead of at most one step. In virtual time the trainer
gets 97 to 100% of the idle units, at light and heavy load, for steps of 1 and 50 units.

## Cost per box
`python benchmarks/box/process_costs.py out --boxes 6`, 120 s rounds, 20 requests/s a box. One run
each, side by side on one shared core, so differences under 10% mean nothing.

| | Agent CPU ms/s | Agent wake-ups/s | Trainer CPU ms/s | Trainer wake-ups/s |
| --- | --- | --- | --- | --- |
| Save labels and wake the trainer every 2 s | 0.94 | 0.75 | 2.17 | 0.68 |
| Do so after a directive, or at 16 labels; tick every 2.5 s | 0.75 | 0.61 | 1.91 | 0.46 |

A profile by callback showed why: with cold caches a tick cost 0.8 ms, a report 2 ms, and an install
7 ms or so. The guess was that the change would save 40%; it saved 20%. What remains is mostly
aiohttp's cost per report and the page faults of each swap. A hand-written HTTP client for reports
could save perhaps a quarter of a core per 1,000 boxes, and was not built.

glibc kept freed model-sized buffers. Fixing its mmap threshold in the agent took that process from
13.1 to 10.2 MB of private memory. Trimming the trainer's heap after each checkpoint took it from 9.5
to 8.7 MB (10 boxes; the second run had 12 s rounds). Of the agent's remainder, 7 MB are interpreter
pages that it copies after the fork.

The target of 40 MB PSS was missed then; box-memory.md has the later work. In `mirabel run stadium_exit --boxes 200`, at 580 s, one quiet box
had 49 MB (supervisor 4.3, server 18.0, agent 11.0, trainer 16.2) and one surging box 61 MB (server
27.3, trainer 17.6). About 20 MB are pages that reference counting copies in the four processes.

| Tried | Result |
| --- | --- |
| Fill the allocators' free slots before the fork, so that children allocate on new pages | 0.2 MB a process; dropped |
| Python 3.14, whose interned strings are immortal | The agent and the trainer gained 0.5 MB or less |
| Trim the trainer's heap whenever it runs out of work | 1.8 MB on a quiet box; dropped, since each burst of steps would fault the pages in again, and CPU is scarcer |

## A later measurement

Per box at 20 requests/s with the reference model, on a 32-vCPU AMD EPYC virtual machine
(`python benchmarks/box/process_costs.py out --boxes 6`):

| Process | CPU ms/s | Wake-ups/s | Private memory, MB |
| --- | --- | --- | --- |
| supervisor | 0.06 | 0.4 | 2.1 |
| server | 19.8 | 39 | 10.3 |
| agent | 0.60 | 0.9 | 10.4 |
| trainer | 1.0 | 0.5 | 12.3 |

The trainer's last two steps take another 4 MB of shared memory. The agent writes 2.3 MB a round, of which 2 MB is the new model.

A ResNet-18 box at 96 px peaks at 718 MB through a labelled surge with rounds, or 824 MB if its labels are 10 s late (`benchmarks/box/peak_memory.py`; three runs and one).
That includes all 147 MB of library code. With no label, or after one that found no frame, its frames take up to 250 MB more.

From `mirabel box` to a ready server takes about 1 s with the reference model. ResNet-18 at 96 px
takes 4 to 5 s, of which importing PyTorch is 1.8 s (AMD EPYC virtual machine, warm page cache).
