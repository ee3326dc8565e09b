# A gateway logged that a body had two readers

**Found by.** An independent check of the promises (a model).

**Symptom.** `readany() called while another coroutine is already waiting`, once.

**Cause.** When the replica's connection fails, aiohttp's client cancels the task that reads the box's body, but
does not wait for it. The server then read the rest of that body.

**Fix.** The relay lets the cancelled task end before its handler returns.

**Test.** `tests/gateway/test_slow_link.py`: `test_relay_stops_reading_a_body_before_its_handler_returns`.
