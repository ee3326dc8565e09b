# A Label Studio task with two annotations failed the export

**Found by** an independent comparison with external specifications (a model).

**Symptom.** "images lists ... twice", with no cause, even if the boxes agreed.

**Cause.** Label Studio lists an image once for each annotation.

**Fix.** The last one is used if it would be a right answer for the earlier one. Otherwise the truth is ambiguous, and the error names the cause and the remedy.

**Test.** `test_image_with_two_annotations_that_agree_has_the_last`.
