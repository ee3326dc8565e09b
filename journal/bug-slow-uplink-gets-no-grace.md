# A round closes with no grace although slow uploads are arriving (open)

**Found by** an independent test of the boxes' transfers (a model).

**Symptom.** Four boxes with uplinks of 48 kbit/s began their first uploads 5 s before the round's end. None got a receipt, nor did any of twelve.
At 64 kbit/s with no packet loss all four did. 0.3.0 fails too. Later uploads start earlier.

**Cause.** Inferred, and not confirmed: the request's headers share a TLS record of 16 KiB with the body. The replica sees no upload until all of it has arrived.

**Fix.** None was tried. `UploadBody.write` could flush the headers first.

**Test.** `test_upload_headers_are_written_before_the_body` is expected to fail. It shows the shared write, not the missed round.
