# A published model's base file ignored the byte budget

**Found by:** independent test of the box under disk and link faults (a model).

**How it showed:** A box with 6 MB a month downloaded 13 MB at once.

**Cause:** A report reserves only the size of a version's own file.

**Fix:** A serving box downloads a base file only when the budget has room for it, and keeps
reporting meanwhile. The size is estimated by that of the whole of version 1.

**Cost:** A box whose monthly budget is below that size stays on its version.

**Test:**
`tests/box/agent/test_base_files.py::test_a_serving_box_downloads_no_base_beyond_its_budget`.
