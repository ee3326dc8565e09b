# One obsolete file that could not be deleted blocked every later version

**Found by.** A lead from an independent test of clients and models (a model).

**Symptom.** The box kept its version for good. An old segment of the label log likewise made later labels `dropped`.

**Cause.** Old files are deleted before new ones are written, and a failed deletion ended the attempt.

**Fix.** The failure is logged, and the write goes ahead. Stored frames still stop at such a segment: the next boot
would load it without the newer ones, whose ids may have repeated its own.

**Cost.** The directory exceeds its limit by the files that cannot be deleted.

**Test.** `test_obsolete_file_that_cannot_be_deleted_blocks_no_version` and
`test_old_segment_that_cannot_be_deleted_blocks_no_label`.
