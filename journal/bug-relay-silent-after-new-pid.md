# The relay went silent when its video moved to another PID

**Found by** an independent test of the clients (a model).

**Symptom.** No line and no message for 80 s after an encoder restarted. A file ended at the change.

**Cause.** PyAV skips the packets of a stream that appears late, and restarts its timeout at each, so the read never returned.

**Fix.** `merge_pmt_versions` follows the video within its program. Otherwise another thread notices the silence and discards the
container's programs, which lets the read time out. The merge flushes the old PID's last frame at the end of a file, where it
decoded to a wrong picture, so a packet whose offset goes back is skipped.

**Test.** `test_stream_recovers_after_its_video_moves_to_another_program` and
`test_file_continues_after_its_video_moves_to_another_pid`.

**Cost.** A change of program takes about twice `--timeout`.
