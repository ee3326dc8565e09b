# One box's step of a task's head was public

**Found by** an independent test of access control (a model).

**Symptom.** Three boxes had labels for two tasks, and one of them had one label for a third. The public head of that task moved by that box's step alone, and identified its frame among 2,000.

**Cause.** The rule of three counted whole updates, and for scales two parts. Only a task's own labels train its head.

**Fix.** The coordinator measures each update's norm in every head. A public step leaves a head unchanged unless three updates move it and the longest is at most twice the norm of the others.
Counting labels was not enough: two right answers give steps that are not zero, but too short to hide a correction. A summary from a node of 0.5.0 has no such norms, and counts by its labels.

**Test.** `tests/learning/test_head_privacy.py`.

**Cost.** A task that under three boxes label trains the public backbone, but not its head. A summary has one more number for each task. [Each class's column](bug-one-box-trains-a-public-column.md) has the same rule.
