# A step of three boxes could be one box's update

**Found by** a review of the project's recorded faults (a model).

**How it showed.** With two updates of little weight or length, one box had 95 to 99.99% of the energy of a step that
every box downloads.

**Cause.** The rule of three counted boxes. Weights and norms were each clipped against the next largest, but those
could belong to different boxes, so their product had no bound.

**Fix.** The weight of the longest contribution is lowered until it has two thirds of the squared lengths. That is the
share which the limit on scores already allowed among three equally long updates. The weights are normalised again, so
the manifest has those that were used, and nothing more is rejected. `dominated_refused_step` uses the same measure.

**Cost.** A busy box that shares a variant with only two quiet ones learns more slowly.

**Tests.** `tests/learning/test_aggregation.py::test_one_box_makes_up_at_most_two_thirds_of_a_shared_step`.
