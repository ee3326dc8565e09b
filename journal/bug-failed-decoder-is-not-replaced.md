# A dead decoder was not replaced, and a stopped one held a batch for 5 s

**Found by** the developers of that code (a model), who listed it as a known issue.

**Symptom.** After a decoder's death its worker decoded with the GIL until the box restarted. A stopped decoder made its batch 5 s late.

**Cause.** Decoders were forked only before the server's first thread, and had one fixed timeout.

**Fix.** A decoder has 50 ms and four times the prediction. A background thread then kills it and starts a new interpreter, one at a time, while the worker decodes by itself. A replacement shares no pages with the server.

**Tests.** `test_decoders_that_die_are_replaced`, `test_stopped_decoder_does_not_hold_a_batch`.
