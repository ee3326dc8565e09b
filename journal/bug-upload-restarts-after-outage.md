# A cut upload resumed only if the link was back within 20 ms

**Found by:** independent stress test of the coordinators (a model).

**How it showed:** A link that was cut at 90% of an upload and stayed down for 3 s made the box send
all of it again, and miss the round. A 408 had the same effect.

**Cause:** The offset lived in one attempt. A failed request for the status ended that attempt and
blamed the replica, and every later attempt began at byte 0.

**Fix:** The upload keeps its state for each replica, and a repeated attempt first asks for the
offset. Before it starts again elsewhere, it probes the new replica, which shows that the link
works, and then the previous one, and returns if that answers about as fast. A lost receipt is
fetched with an empty request.

**Cost:** A failover in the middle of an upload takes two more probes, and about 0.3 s longer from a
hung replica.

**Test:** `tests/wire/test_upload_links.py::test_an_upload_resumes_on_its_replica_after_an_outage`.
