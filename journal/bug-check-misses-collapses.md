# `mirabel check` missed some collapses, and a wait on a nearly full device

**Found by** a [review of loosened checks](loosened-checks.md) (a model).

**Symptom.** Written histories passed in which a box on shared cores refused everything, a restarted box refused for 10 s, or
training added 30 ms while serving took 92% of the device.

**Cause.** Each case was omitted, because the usual rule gave false reports in it.

**Fix.** On shared cores a box must keep a small part of its peak over 4 s. A restart with no other fault nearby gets 5 s.
Nearly full seconds are compared only at an equal share of the device, and so in the same batching mode. Eight simulated runs near
capacity gave no false report.

**Cost.** `run.json` has `has_custom_model`. A restart with such a model, or on shared cores, still gets 15 s, since its loading time is unknown.

**Test.** In `tests/harness/checks/`: `test_boxes_that_compete_for_cores_keep_a_part_of_their_peak`,
`test_restarted_box_may_refuse_for_10_s_only_to_load_a_custom_model` and `test_nearly_full_device_is_compared_at_equal_serving_shares`.
