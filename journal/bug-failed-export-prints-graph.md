# A failed ONNX export printed its graph

**Found by.** An independent test of the box (a model).

**Symptom.** Lines of "Torch IR graph at exception" came among the JSON log lines.

**Cause.** PyTorch always enables that log, and writes it from C++.

**Fix.** The descriptor of the standard output points to the null device during an export.

**Cost.** What a module or another thread prints there meanwhile is lost.

**Test.** `test_a_failed_export_prints_nothing`.
