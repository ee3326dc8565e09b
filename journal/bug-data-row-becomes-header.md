# A data row became the header of a CSV file

**Found by.** An independent test of suspected faults (a model).

**Symptom.** Under the header `source,crowding,light`, the row `no image,unclear,dusk` gave the tasks `unclear` and
`dusk`.

**Cause.** Any cell that contained a word such as "image" outranked the real title of the image column.

**Fix.** If an earlier row is as wide as the chosen header, the file is refused, unless the image column's title
consists only of such words. Skipped titles are reported.

**Cost.** A file with a full-width title and an unusual name for its image column must lose the title.

**Test.** `test_a_first_row_without_an_image_does_not_become_the_header` in tests/learning/test_ambiguous_datasets.py.
