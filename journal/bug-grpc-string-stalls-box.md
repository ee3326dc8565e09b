# One gRPC call with a long string stalled the box

**Found by** an independent test of the box's clients (a model).

**Symptom.** A string parameter of 8 million control characters blocked the loop for 0.2 s before it was refused.

**Cause.** The message was translated to 48 MB of JSON in one step, and the limit of 32 KiB was applied afterwards.

**Fix.** The scan that precedes the parsing of a large message adds up all of its strings, and refuses it there.

**Test.** `test_long_grpc_string_is_refused_before_it_is_translated`.
