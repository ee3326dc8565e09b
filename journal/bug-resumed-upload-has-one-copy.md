# A resumed upload got 202 although one replica alone held it

**Found by.** An independent test of rounds (a model).

**Symptom.** A replica's links to its peers failed during an upload. The box resumed at the end and got 202, and that replica's crash lost the update.

**Cause.** An update is held before it is forwarded, and stays if that fails. Three paths took "held" for "on a majority": the resumed PUT, the state `stored` of GET,
and a PUT of another update of the same box, for which the first one stands in.

**Fix.** A replica records how many are known to have held each update. Below a majority, both PUTs first forward the held file, and GET says `partial` with every byte received.

**Cost.** One dictionary entry for each update. With five replicas, one that got the update from a peer also says `partial`, so a box that asks there has it forwarded again.

**Test.** `tests/coordinator/test_resumed_uploads.py`.
