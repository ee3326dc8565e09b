# Live HLS lost 80% of the requested frames

**Found by** an independent comparison with specifications (a model).

**Symptom.** `--fps 10` sent 1.9 frames a second.

**Cause.** A segment arrives at once, so its frames got one capture time.

**Fix.** Segments play at their own speed, from the newest. `time` takes a segment's last frame as captured when it arrived.

**Test.** `test_live_playlist_plays_at_its_own_speed_with_capture_times`.

**Cost.** An answer comes about one segment after its frame, as its `time` shows.
