import pytest

from mirabel.coordinator.fleet.guidance import compute_pacing_lead_s


@pytest.mark.parametrize(
    ("box_count", "update_bytes", "expected_window_s"),
    [(1000, 156e3, 10), (1000, 4e6, 20), (6000, 156e3, 40), (6000, 2e6, 60), (6000, 8e6, 60)],
)
def test_the_pacing_window_follows_the_fleet_up_to_a_limit(
    box_count, update_bytes, expected_window_s
):
    leads_s = [
        compute_pacing_lead_s(120, f"box-{index}", box_count, update_bytes)
        for index in range(box_count)
    ]
    assert max(leads_s) - min(leads_s) == pytest.approx(expected_window_s, rel=0.01)
