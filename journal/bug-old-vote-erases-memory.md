# A restored replica's first vote erased the memory that should have exposed it

**Found by.** An independent test of the replicated store (a model).

**Symptom.** A replica returned with old copies of both its data and its second record. It seeded with a lagging peer that had seen its later votes,
and an acknowledged tag was lost (3 runs of 3).

**Cause.** The peer remembered the *latest* vote, not the greatest, and only the restored replica's own poll consulted that memory. A vote that came before the poll lowered it.

**Fix.** The memory only rises, and every request carries it, so a replica sees it before it votes or promises.

**Cost.** That of [the incarnations](bug-replaced-machine-forks-the-fleet.md).

**Test.** The planted bug `old vote replaces the latest` in `tests/coordinator/consensus/test_store_simulation.py`.
