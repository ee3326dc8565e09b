import re

import pytest

from mirabel.cli.fleet_views import StatusSummary, print_manifests, print_status
from mirabel.wire.manifest import Manifest, VariantRecord
from tests.support.histories import create_digest, create_manifest


@pytest.mark.parametrize("numbers", [[], [2, 3], [2, 1_800_000_000]])
def test_version_columns_align_also_after_a_restore(capsys, numbers):
    print_manifests(
        [
            Manifest(
                round=number,
                status="committed",
                version=number,
                base_version=1,
                model_digest="a" * 64,
                task_weights={"hazards": 1.0},
                commit_delay_s=0.2,
            )
            for number in numbers
        ]
    )
    header, *rows = (
        [match.span() for match in re.finditer(r"\S+", line)]
        for line in capsys.readouterr().out.splitlines()
    )
    assert len(rows) == len(numbers)
    for row in rows:
        for (start, end), (header_start, header_end) in zip(row, header, strict=False):
            assert start == header_start or end == header_end


def test_status_names_no_version_for_boxes_that_reported_no_model(capsys):
    print_status(StatusSummary(replicas=[], box_counts_by_version={0: 3, 1: 1}))
    assert "Boxes: 1 on version 1, 3 last reported no model\n" in capsys.readouterr().out


def test_versions_gives_the_accuracy_of_a_published_canary(capsys):
    canary = VariantRecord(
        variant=1,
        created_version=2,
        model_digest=create_digest(9),
        canary_tag="rollout",
        gate_accuracies={"door": 0.125},
    )
    print_manifests([create_manifest(1, gate_accuracies={"door": 1.0}, variants=(canary,))])
    assert "door 12.5%" in capsys.readouterr().out
