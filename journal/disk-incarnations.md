# Telling two disks with one replica id apart

The store's proof assumed one disk for each id. [A replaced machine](bug-replaced-machine-forks-the-fleet.md) and [a restored one](bug-old-vote-erases-memory.md) broke that.
The options below were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Exit when a join is refused | The old machine need never ask to join: it can seed first |
| A random id of the data directory, written to the store at each join | A clone of the disk has the same id. And a seed has no log to write it to: with the seed installed on one peer only, the other could still seed with the old machine |
| A new incarnation at every join | A join that is cut after the peers have saved it would supersede a current disk. With the second record, that replica could then not resume rounds beside one peer |
| A new incarnation only for a disk that is not proven current, in a table that every message carries | Chosen |

The table merges by maximum, so the order of messages does not matter, and each replica judges only its own disk. Judging a peer's vote by the table has a race: the table may
already have that peer's next vote. Only incarnations are compared when votes are counted, as in the crash vectors of `protocol/quorum.py`.

A superseded incarnation does not mark a disk as lost, only as unproven. Otherwise a power cut during a seed would make every disk lost. The latest vote does mark it.

The table is in the unused part of the header page of `metadata.copy`, in two slots. A file of its own could be lost or restored apart from the copy. A new frame would
have needed a new format, which 0.5.0 and the independent checker do not read.

**Limits.** A clone of both the data and the second record keeps its incarnation. Only the votes tell it from the original, once it has cast one.
