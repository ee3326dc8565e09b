# One flipped bit made a replica exit at every start, and stopped a restarting fleet

**Found by.** An independent test of the replicated store (a model).

**Symptom.** With a bit flipped in `FORMAT`, or in the inode of a model file, one replica exited at each start. Without the second record, the other two waited for it.
With one in the inode of etcd's obsolete database, it never ran a member.

**Cause.** The start treated any failure to list, sync or delete a file as fatal. A name whose inode is damaged cannot even be replaced.
Reading the code showed a wider cause: a seed of unproven disks needed a *saved* promise from every replica, so any disk that could not be written stopped the other two.

**Fix.** Such a file counts as corrupt, and its successor gets a spare name. A damaged `FORMAT` is rewritten. A replica that is not recovered and cannot save its promise
answers as a lost disk. `metadata.copy` and the second record get no spare name, since an older original could reappear after a transient error.

On ext4, each of 15 inodes of one replica was then damaged in turn, and all three were restarted. The other two always committed. In ten cases the damaged replica
repaired itself. For `metadata.copy`, `progress`, `blobs/`, `etcd/` and `etcd-wal/` it waits, and names the file.

A flip can also turn the number in `FORMAT` into another digit, which looked like a later release. The five digits that are one bit away from 1 or 4 are now reserved, and count as damage.

**Cost.** One `stat` for each blob that is written, and for each probe of the disk.

**Test.** `tests/coordinator/storage/test_damaged_files.py`, and the planted bug `unwritable disk blocks a seed` in `tests/coordinator/consensus/test_store_simulation.py`.
