"""Open faults in the choice of the model that answers a camera."""

from tests.support.conditions import MIXED_REFERENCE, Bus
from tests.support.known_issues import mark_known_issue


@mark_known_issue("gate data of several conditions makes the signatures of other drifts alike")
def test_gate_data_with_night_frames_does_not_give_haze_the_variant_of_glare():
    bus = Bus()
    bus.start_version(input_reference=MIXED_REFERENCE)
    bus.run(10, "day")
    assert not bus.run(20, "haze").any()
