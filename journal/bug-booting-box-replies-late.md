# A booting box replied late

**Found by.** The black-box check, seed 9311, stages `int8` and `scales-int8`.

**Symptom.** At each boot of a PyTorch box, up to 200 refusals left after up to 1.15 s. The check exempts those, but
not the 400s of invalid inputs among them, so it looked like a fault of JSON decoding. A `no_model` that was sent over
1 s before the box's first reply was reported as `stopped_serving`: the same fault, and not the checker's.

**Cause.** The supervisor listened before it forked the server, which then locked its memory and called the model's
factory, with the GIL. The first load then [starved the event loop](bug-load-starves-event-loop.md).

**Fix.** The supervisor only binds. The server listens once the factory has returned.

**Cost.** Until then a client's connection is refused, also for `/v2/health/live`.

**Test.** `tests/box/serving/test_boot.py::test_server_listens_only_after_its_model_factory_has_returned`.
