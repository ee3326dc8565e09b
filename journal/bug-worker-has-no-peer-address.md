# With DNS down, a worker that had not yet copied an upload could not reach its peer

**Found by** an independent test of the fix to [slow lookups](bug-slow-lookups-stop-the-majority.md) (a model).

**How it showed.** DNS failed before the first upload. Uploads ended `unfinished`, and three of six rounds had no update.

**Cause.** Each process keeps its own addresses, and a worker first looked a peer up for its first copy.

**Fix.** A worker looks up every peer when it starts. Like a replica, one that starts while all DNS is down must wait for it.

**Test.** `tests/wire/test_resolver.py::test_worker_knows_its_peers_addresses_before_its_first_copy`.
