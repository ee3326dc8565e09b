# Two kinds of multi-label CSV file were misread with no error

**Found by.** An independent test of clients and models (a model).

**Symptom.** One empty cell turned a column of boolean masks into the classes `false` and `true`. And a row such as
`1.png,bench,bicycle,` under `file,objects,notes` lost its second class.

**Cause.** An empty cell counted as a mask of another length. Surplus cells were accepted if they were empty, although
the last column's own cell is the surplus one in a shifted row.

**Fix.** Empty cells are masks with no class, unless the other cells are valid lists of indices. A list of `true` and
`false` that is not read as a mask is an error. So is a row that is longer than the header, if rows differ in length and
there is another column to shift into.

**Cost.** A file with several columns of labels and stray trailing separators on some rows is now refused, by line.

**Test.** `test_empty_cell_in_a_column_of_masks_has_no_class` and the next two in tests/learning/test_image_datasets.py.
