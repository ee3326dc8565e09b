# A gateway on a slow link discarded its own transfers

**Found by.** An independent test of the rounds (a model).

**Symptom.** At 1 Mbit/s no box got a 2 MB model in 120 s. In a flood on a full link, 188 of 300 updates counted.

**Cause.** A transfer filled the link's queue, so a view took over 1.75 s. The failover then closed every
connection, and each transfer restarted from byte 0. A fetch was also cached for 30 s from its start, so a longer
one could be lost at its end.

**Fix.** A failover moves new requests only. Transfers continue until the kernel's counters show that the former
replica's connections have moved nothing for 1.5 s. A cut download resumes with `Range`, and is cached from its end.
The boxes now serve after 24 s, and the link carries 2.2 MB. In one run of the flood, all 300 updates counted, and
the link carried 30 MB for their 27.

**Pauses.** With 64 boxes on the replicas' two cores, the flood still counted only 97 and 159 of 300. The replicas had no majority for 35 s and more, which no gateway can cure. But each
pause of over 1.5 s also ended the uploads at that replica, although no other could take them. They now stay until another replica has answered, for up to 30 s. With six pauses of 2.5 s of
all replicas, the link then carried 34 MB in place of 38. One replica's pause still costs its uploads in progress (36 MB), since a gateway cannot tell it from a crash in time.

**Also found.** Closing an aiohttp session does not wake the reader of a body, so a relayed reply could wait for
ever. The transports are now aborted first.

**Cost.** A prefix stays in memory for up to 10 minutes, for up to nine files.

**Test.** `tests/gateway/test_slow_link.py`, such as `test_download_that_moves_bytes_survives_a_failover` and `test_upload_at_a_paused_replica_ends_only_if_another_answers`.
