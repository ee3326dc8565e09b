# A reseed never ended on slow links

**Found by** the developer of the replicas' own copy (a model).

**Symptom.** Three replicas with a store of 2.4 MB restarted together on links of 400 kbit/s. After 120 s they had sent 8.3 MB, and none was ready.

**Cause.** Each promise carried the whole store, and so did each install, although the copies were equal. Both have a timeout of at most 15 s.

**Fix.** Both omit the entries up to the recipient's revision, and carry a digest of all. The recipient completes them from its own copy, and uses the result only if it has that digest. Otherwise the whole copy follows.
So nothing depends on the two copies having one history. An earlier release neither asks for a partial copy nor gets one. The same restart took 4.7 s and 125 kB, in one run.

**Test.** `test_reseed_sends_only_the_entries_that_a_copy_lacks`. 800 further simulated runs lost no write, nor did 24 restarts of real replicas beside 0.5.0 and 0.7.0.

**Cost.** A hash of the store for each message. An empty disk still needs all of it.

## The join

A replica that restarts beside a healthy majority gets the whole copy too. On that link it had not joined after 300 s: the API port had carried 3.2 MB, and etcd's 19.8 MB, for a log of 2.4 MB.
So a partial copy would save at most a seventh, and was not applied to the join. It would also remove the only measurement of the link, from which the new member gets its time to catch up.

Emptying etcd's log takes a reseed, which stops the healthy majority for the sake of one replica. The majority keeps committing meanwhile, so that was left.
