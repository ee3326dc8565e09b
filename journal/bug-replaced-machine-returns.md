# A replaced machine displaced its successor

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** The old machine booted once. It removed the new machine's member and took the next incarnation,
so the new machine's acknowledgements no longer counted. It also gave a receipt that was then lost.

**Cause.** A replica replaced whichever member had its id, and nothing checked that a running replica's
incarnation was the newest.

**Fix.** A replica exits if its log's member has a successor at another address. Peers refuse a change of
membership while a member runs at the requester's configured address, which also covers an emptied disk and an
older release. A superseded incarnation makes the replica restart. Comparing with the peers' configuration
alone was rejected: by the runbook, the new machine starts before they know its address.

**Cost.** A planned move must stop the old replica first. A replacement takes up to 2 s longer if the old
address does not answer. An old machine with an emptied disk still takes over while its successor is down,
since nothing tells it from a new replacement.

**Test.** The last two in tests/coordinator/consensus/test_replacement.py, and
tests/coordinator/test_superseded_replica.py.
