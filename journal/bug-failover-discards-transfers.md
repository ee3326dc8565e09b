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

**Also found.** Closing an aiohttp session does not wake the reader of a body, so a relayed reply could wait for
ever. The transports are now aborted first.

**Cost.** A prefix stays in memory for up to 10 minutes, for up to nine files.

**Test.** `tests/gateway/test_slow_link.py`: all but the last two.
