# A cut link between two replicas hid boxes from the controller

**Found by.** An independent check of clients' histories (a model).

**Symptom.** A follower could not connect to the leader. Its boxes surged on one task, whose weight stayed at 0.26,
and the leader listed them as silent. Every replica was healthy.

**Cause.** Reports travelled only in heartbeat requests, and task weights only from the leader, both for one hop.

**Fix.** A heartbeat names the peers that its sender cannot reach. The receiver forwards the reports to those, once,
and answers with the leader's weights if the sender lacks them. A replica that cannot connect to a peer puts the
reports in its replies. Two ready replicas each reach a majority, so one replica always connects them.

**Cost.** Two fields in a heartbeat. A report can arrive twice, which its cumulative counters permit.

**Test.** tests/coordinator/test_cut_links.py.
