"""Boots that never serve, or that keep expired frames."""

import json

import safetensors.numpy

from mirabel.learning.model.model_files import _METADATA_KEY, NEWEST_FORMAT
from tests.box.agent.conftest import box, fleet  # noqa: F401
from tests.box.storage.test_frames import list_kept_numbers, reboot_with_no_coverage
from tests.support.known_issues import mark_known_issue


@mark_known_issue("nothing outside its disk shows that the box never served the newer version")
async def test_box_that_cannot_load_the_current_format_serves_after_a_reboot(box, fleet):  # noqa: F811
    await box.boot()
    await box.wait_for_version(1)
    metadata = {_METADATA_KEY: json.dumps({"format": NEWEST_FORMAT + 1})}
    content = safetensors.numpy.save(dict(fleet.model.initialize_weights(2)), metadata)
    fleet.add_version(fleet.add_file(content))
    await box.boot()
    await box.wait_for_requests("/v1/reports", 4)
    assert box.get_version() == 1


@mark_known_issue("with one clock, a long stop cannot be told from a clock that is fast")
def test_parked_box_with_no_coverage_expires_its_frames(tmp_path, monkeypatch):
    store, clock = reboot_with_no_coverage(tmp_path, monkeypatch, 2 * 86_400)
    clock.advance(600)
    store.delete_expired()
    assert list_kept_numbers(store, 1) == []
