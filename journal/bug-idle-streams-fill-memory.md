# Idle gRPC streams filled a box's memory

**Found by.** An independent test of the clients and connectors (a model).

**Symptom.** 8,192 streams on each of 128 connections took 474 MiB, and made 85 of another client's 2,058 requests
late.

**Cause.** Streams were limited only for each connection, and the periodic check visited all of them.

**Fix.** The box holds 16,384 streams. At that limit the one that has been idle for longest gives way, as a
connection does; refusing new ones would let one leaking client lock out the rest. The check visits only blocked and
incomplete streams. A header block that awaits its continuation now counts against `buffered_bytes_max`, and times
out.

**A fix that was incomplete.** With the limit alone the server still grew by 96 MiB, since each connection's
dictionaries kept their largest size. They are now rebuilt at a quarter of it.

**Test.** `tests/box/serving/test_grpc_isolation.py`: `test_idle_streams_of_all_connections_give_way_to_new_ones`,
`test_connection_keeps_no_memory_of_its_former_streams` and `test_header_block_without_its_continuation_times_out`.
