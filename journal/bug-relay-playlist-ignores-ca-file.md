# `--source-ca-file` did not reach a playlist's segments

**Found by** an independent test of the clients (a model), and the comparison with specifications.

**Symptom.** No frame, and advice to check a correct file.

**Cause.** FFmpeg copies no TLS option to nested connections.

**Fix.** The relay reopens such a playlist, and downloads its files itself.

**Test.** `test_ca_file_applies_to_the_segments_of_a_playlist`.

**Cost.** The playlist is fetched twice at a connection. Encrypted segments cannot be read on this path.
