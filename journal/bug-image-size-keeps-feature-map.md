# `fit --image-size` wrote a detection model that could not answer

**Found by** an independent test of models and learning (a model).

**Symptom.** `fit` and `up` succeeded, and the task answered 500. With a dataset, `fit` ended in a traceback.

**Cause.** The task kept the shape of its feature map from the old size. With as many cells in another shape, the boxes would have been misplaced with no error.

**Fix.** Reading a model file for `fit`, `init` or `up` measures the map again. If it differs, the head is fitted for the new grid, and without the task's labels the command stops and says so.
That also refuses the files that 0.5.0 wrote wrongly. A replica measures the map too, and refuses such a file in `publish` and `promote`, even with `--force`.

**Test.** `test_another_image_size_needs_a_new_detection_head` and `test_publish_refuses_a_feature_map_of_another_image_size`.

**Cost.** One more forward pass of one row in `fit`, and two in the `publish` of a detection model.
