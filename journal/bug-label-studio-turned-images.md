# Label Studio's portrait photographs were refused

**Found by** an independent comparison with external specifications (a model).

**Symptom.** One photograph with a quarter-turn EXIF orientation failed the export. After the advice to remove the tag, its boxes missed their objects.

**Cause.** Label Studio lists the stored size, with boxes in the upright image. Another tool could mean the stored image, so the reader refused.

**Fix.** A file that names Label Studio as its contributor, or is called `result.json`, is read that way. Any other is still refused, without that advice.

**Test.** `test_label_studio_lists_the_stored_size_of_a_turned_image`.
