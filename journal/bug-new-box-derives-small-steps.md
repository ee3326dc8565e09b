# A box that joined a fleet of one or two could derive each of their steps (partly open)

**Found by.** A review of the project's journal and documents (a model). Independent tests (models) then found
ways around the first fix: a public variant, the delta into the earlier model, and versions that 0.3.0 committed.

**Symptom.** A new box downloaded the delta of a round with one contributor, which is that box's update.

**Cause.** The rule of three contributors is off in such a fleet, and any box could download any stored version.

**Fix.** A version of such a fleet records its boxes. Any other box gets neither the models before and after
the step nor a delta to them or from the earlier one, in any version, except the current model. For a variant, and for a version of 0.3.0, the
step's manifest supplies the boxes.

**What remains.** The current model is version 1 plus the sum of all steps, so a new box that has version 1 from
elsewhere derives that sum. It must serve the current version, or it could not prove that its versions only rise.
The sum can be kept from it only if the stable model of a small fleet never learns. Its boxes would then train private
variants, which have no accuracy gate, and lose that training when the fleet grows. A `rollback` or `publish` before
the box joins has the same effect, and the steps' files then stay withheld.

**Cost.** A new box downloads one whole model where it might have used deltas. A step that needs its manifest is no longer
withheld once that has expired.

**Test.** `tests/coordinator/api/test_small_fleet_steps.py`. `test_new_box_cannot_download_the_step_of_a_single_box`
shows what remains.
