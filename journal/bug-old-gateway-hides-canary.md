# Behind a gateway of 0.5.0, no box served a canary with a number above 4

**Found by:** An independent test of the fixes to publishing (a model).

**How it showed:** With four variants, `publish --canary` took number 5. The tagged boxes gave none of
their answers with it and kept training, so `promote` would have spread an untried model.

**Cause:** The [fix for evictions](bug-canary-evicts-variant-in-use.md) allowed high numbers, and relied
on the gateway to list such a canary in `variants`. One of 0.5.0 lists it in `further_variants`, where
no box looked for a canary.

**Fix:** A box looks in both. For boxes of 0.5.0, a canary takes one of the first four numbers while
the replica that runs the command knows of an older replica or gateway. The runbook now upgrades
gateways before boxes.

**Cost:** During an upgrade, a canary may need `--force` to replace a variant. So may one beside a
replica that has not answered since this one started: that counts as older, and a silent one keeps its
last release. A gateway reports to every replica that it reaches, and is known by that.

**Test:** `test_canary_among_the_further_variants_is_served_and_withdrawn`,
`test_canary_takes_no_high_number_beside_an_older_gateway` and its counterpart for an older or unknown replica.
