# A redirected playlist with a Latin-1 title never played

**Found by** an independent test of the relay's fixes (a model).

**Symptom.** With `--source-ca-file`, the relay reconnected without end.

**Cause.** The [rewriting of its URLs](bug-relay-redirected-playlist.md) required UTF-8, which FFmpeg does not.

**Fix.** Other bytes pass unchanged.

**Test.** `test_segments_are_relative_to_the_redirected_playlist`.

**Cost.** None.
