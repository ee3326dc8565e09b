# A round closed with no grace although slow uploads were arriving

**Found by** an independent test of the boxes' transfers (a model).

**Symptom.** Four boxes with uplinks of 48 kbit/s began their first uploads 5 s before the round's end. None got a receipt, nor did any of twelve.
At 64 kbit/s with no packet loss all four did. 0.3.0 fails too. Later uploads start earlier.

**Cause.** The request's headers shared a TLS record of 16 KiB with the body. The replica saw no upload until all of it had arrived.

**Fix.** `UploadBody.write` sends the headers first. In one rerun, all four updates counted.

**Cost.** One more packet for each upload.

**Test.** `test_upload_headers_are_written_before_the_body` shows the shared write, not the missed round.
