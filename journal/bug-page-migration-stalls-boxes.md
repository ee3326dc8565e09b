# With 1,000 boxes on one machine, many servers stall together (open)

**Found by** the [runs of the three failures at scale](../docs/performance.md#1000-boxes).

**Symptom.** In `stadium_exit`, 3,693 of the 3,818 late requests were in seconds 707 to 710, 834 and 835, when the hypervisor withheld
under 1%. One flood had 14,299 in second 401. In the other, 443 servers stopped for about 14 s, and their supervisors restarted them.

**Cause.** A sampler read the kernel stacks of 50 servers every 3 s. At the first three of those stalls, and at no other time, three or more
waited in `migration_entry_wait`. The boxes of one machine are forked and share pages, so the migration of one page can block many servers.
Probably the kernel's compaction thread, at normal priority, waits behind the real-time servers. The sampler started after the
stop of 14 s, whose cause is therefore not shown. It was probably [a trainer in the queue for a file's lock](whole-fleet.md#a-starved-trainer-blocked-servers), which is fixed.

**Not fixed.** No fix has been tried. The servers lock their memory, so the host's `vm.compact_unevictable_allowed=0` may prevent it. It was 1.

**Test.** None; it needs the whole machine.
