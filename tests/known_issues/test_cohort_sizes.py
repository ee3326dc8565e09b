from unittest.mock import Mock

from tests.coordinator.test_cohort_sizes import SampledFleet
from tests.support.known_issues import mark_known_issue
from tests.support.selection import FOG, NIGHT, create_signature


@mark_known_issue("all alarmed boxes of the stable model are one group, whatever their signatures")
async def test_three_boxes_of_a_small_drift_are_invited_beside_a_large_one():
    fleet = SampledFleet(box_count=60, cohort_size=10)
    for box in fleet.boxes:
        signature = create_signature(FOG if box.index < 3 else NIGHT, box.index)
        focus = box.selector.get_focus()._replace(drift_scores=(20, 0), signature=signature)
        box.selector.get_focus = Mock(return_value=focus)
    fleet.run_round()
    assert [box.machine.invitation.is_invited for box in fleet.boxes[:3]] == [True] * 3
