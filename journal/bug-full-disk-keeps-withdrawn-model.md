# A box with a full disk kept serving a withdrawn model

**Found by.** Reading the installer, for the fix of [the budget's delay](bug-budget-keeps-withdrawn-model.md).

**Symptom.** A real box served a published model on a tmpfs that another process kept full. After `rollback` it went on answering with that model.

**Cause.** A version must be durable before it is served (P3). An install first deletes the previous model, which makes room only once: another writer takes that space.

**Fix.** After an install, a box allocates `space_reserve`, with room for one model, its base and the small records. It deletes the file directly before it writes
the replacement of a withdrawn model, which is then downloaded and verified already. The order of the writes is unchanged, so P3 holds as before.
No round and no `publish` may take the reserve, or a bad model could use up the space that its own withdrawal needs. The real box now serves the rollback's version by the time that
the command returns, and again after a reboot: with a floor, also without coverage.

| Option | Why not |
| --- | --- |
| Refuse every request | Every answer becomes bad, where some were right |
| Delete the withdrawn model to make room | If the write then fails, a restarted server has no model. It may also share its blocks with another name |
| Serve the replacement from memory | The server, the trainer and a restarted agent all find a model by its path in `data_dir`. Not built |

**Cost.** The space of one more model: 2.3 MB for the reference model. It is allocated only if twice that is free, and nothing is written to it.

**What remains.** A read-only or failed disk keeps the withdrawn model. That is not shown to be impossible: serving from memory would keep P3 on a box with no floor, which
waits for a linearizable read at each boot, and on one that can still raise its floor. Only if the floor is unwritable too must the box stay, since an offline boot would serve the older version.

A full disk also keeps the model if it has no reserve: it was full before the upgrade or has stayed full since the last withdrawal, the replacement is much larger, or another process takes the space during the write.

**Test.** `tests/box/agent/test_full_disk_withdrawals.py`. `test_box_with_a_read_only_disk_stops_serving_a_withdrawn_model` is expected to fail.
