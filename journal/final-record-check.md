# A check of clients' records on the final source of 0.4.0

An independent tester (a model) recorded 211,087 requests in four runs. Nodes were killed, paused, cut off and restored, and disks were full, hung, old, empty or damaged.

- All 173,514 answers equalled a forward pass of their version, and no version fell.
- None of 7,483 receipts or 48,355 accepted labels was lost. Three floods of 300 uploads counted each once.
- **Eight replies were late**, by up to 21 ms, on a core that three boxes and the client shared. The cause is unknown. Another 7,425 misses fell in their box's own outage.
- **Four labels reached another frame** whose id repeated across a restart: one with an old disk, and three without stored frames.
- Two runs also reported violations that were errors of the checker.
- The checker caught all 36 kinds of planted violation, two of them after a correction.

Not investigated: two commits came 17.6 and 20.6 s after a fault, beside operator's commands, and `tag` failed within 2 s while every replica refused connections.
Not checked: upgrades, PyTorch and INT8 models, TLS on boxes, CPU quotas, the tasks' shares and learning.
