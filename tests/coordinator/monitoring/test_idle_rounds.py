import pytest

from tests.support.histories import create_manifest
from tests.support.scraped_fleet import ScrapedFleet


@pytest.mark.parametrize(
    ("reason", "absences", "expected"),
    [
        ("no_updates", (), False),
        ("no_updates", ("nothing_new", "offline"), False),
        ("no_updates", ("offline",), True),
        ("no_updates", ("offline", "revoked"), True),
        ("no_updates", ("nothing_new", "trainer_late"), True),
        ("gate", ("nothing_new",), True),
    ],
)
def test_no_commit_alert_fires_only_if_a_box_had_an_update(tmp_path, reason, absences, expected):
    fleet = ScrapedFleet()
    fleet.send_status()
    absent = {name: (f"box-{index}",) for index, name in enumerate(absences)}
    for number in range(1, 21):
        manifest = create_manifest(number, status="skipped", reason=reason, absent=absent)
        fleet.monitor.observe_manifest(manifest)
        for _ in range(2):
            fleet.scrape_after_a_minute()
    assert fleet.is_firing("MirabelNoCommit", tmp_path) == expected
