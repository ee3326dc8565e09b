# Admission ignored the cost of heads and replies

**Found by.** An independent test of the box's clients (a model).

**Symptom.** With 16 tasks, one of 1,000 classes, one `_all` request of 256 rows a second made 1% of all
requests late.

**Cause.** The calibration runs one task and encodes no reply. Each further task of a row costs as much as the
largest head, and each number in a JSON reply about 0.1 microseconds.

**Fix.** A request's layout predicts that time, and admission adds it to the plan as it does the decoding of
images. A batch with much of it runs in the thread. Constants that were fitted to a warm loop (20 ns a logit)
admitted requests that then took 200 ms, so they are upper fits.

**Cost.** A request with very large outputs is refused although it might have just fitted.

**Test.** `tests/box/serving/test_input_backlog.py`: `test_request_whose_outputs_cannot_fit_is_refused`.
