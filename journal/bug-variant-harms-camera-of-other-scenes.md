# A variant without labels can harm one of several cameras with their own scenes (open)

**Found by** a developer (a model), in a control of [the fix for those scenes](bug-alignment-ignores-task-scenes.md).

**Symptom.** Three real boxes had a small convolutional network, no labels, and one camera for each of three tasks, each with its own scenes. All frames dimmed to 80%. On one task the stable model erred on 29 to 33%.
In seven runs, the variants erred on 24, 27, 37, 39, 47 and 54%, and one run founded none. Two of the runs were on earlier builds, and three had [checks that only withhold a variant](bug-crowd-alignment.md); the run with 47% had none.
It precedes that fix. In three more runs of each, side by side, the variants of 0.8.0 erred on 17, 21 and 53%, and those of 0.7.0 on 31, 41 and 58%, against 26 to 33% for the stable model.

**Cause.** Not traced. The drift is near the alarm's limit, so perhaps only some of the cameras found the variant, and another then joins it by its signature. With that task's camera alone, the variant erred on 13%.
