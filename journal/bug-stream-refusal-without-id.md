# A stream's refusal of a large or compressed request had no id

**Found by.** An independent test of the clients and connectors (a model).

**Symptom.** Around a pause, 3 of 30 responses had an empty `id`, and no task counted them.

**Cause.** A message could be refused while it waited to be parsed.

**Fix.** Such a refusal reads `model_name` and `id` from the first fields, or from the first 4 KiB of a compressed
message. Other requests do no extra work.

**Test.** `tests/box/serving/test_grpc_isolation.py`:
`test_refusal_before_parsing_has_the_id_and_counts_for_the_task`.
