# A repeated label was settled by a record that was only in the page cache

**Found by.** A lead from reading the label path (a model), then shown with a killed server.

**Symptom.** The server got SIGKILL between a label's write and its fsync. The next server answered the repeat with
`unknown`, which means "labelled already", so the client stopped. A power cut then lost the label. The repeat was never
`accepted`.

**Cause.** The keys of earlier boots were read through the page cache, and nothing fsynced their segment.

**Fix.** Before such a key settles a repeat, the server fsyncs its segment, drops its cached pages and reads it again.
If the key is gone, the label is stored anew. If the fsync fails, the reply is 504.

**Cost.** One fsync and one read of a segment, at the first repeat of a label in it.

**Test.** `test_label_that_a_killed_server_wrote_is_synced_before_its_repeat_ends`. It emulates the power cut by
truncating the segment to its fsynced length.
