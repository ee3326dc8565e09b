# A task that no camera asked for blocked learning without labels

**Found by** an independent test of the fixes to learning (a model), before their release.

**Symptom.** Night fell on three cameras that asked for one task and saw all six of its classes. No box uploaded an alignment, and 45% of the answers were right, against 72% with 0.5.0.
With ResNet-18 in fog, one of three boxes got a variant, against all three.

**Cause.** [The check for few classes](bug-crowd-alignment.md) judged every task's head on the camera's frames. A head for another camera often has one answer there, as a passenger count has on a road.

**Fix.** It judges the tasks of the drifted cameras. Those three boxes then reached 73%, and all three with ResNet-18 got the variant.

**Test.** `test_only_the_tasks_of_the_drifted_cameras_need_their_classes` in `tests/learning/test_crowds.py`.

**Cost.** As in 0.5.0, a camera of another task can join a variant that no box has checked on that task. In two runs, that task's six cameras were at most a point worse in any 10 s, and 3 points better on average.
