# A COCO file that is a symbolic link lost its images

**Found by** an independent comparison with external specifications (a model).

**Symptom.** With git-annex or DVC, the images were sought in the object store.

**Cause.** The reader resolved the link before it took the directory.

**Fix.** It looks beside the link, and then beside its target, as it did before.

**Test.** `test_linked_file_has_its_images_beside_the_link_or_its_target`.
