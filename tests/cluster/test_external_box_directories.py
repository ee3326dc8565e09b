"""A box's directory from `enroll --output-dir` follows the fleet's certificate authority."""

import shutil
from unittest.mock import MagicMock

import pytest

from mirabel.cluster.enrollment import enroll_and_write_files
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.provisioning import provision_fleet
from mirabel.cluster.rotation import rotate_authority
from mirabel.common.errors import OperationError
from tests.support.clusters import create_plan


@pytest.fixture
def layout(tmp_path):
    (tmp_path / "fleet").mkdir()
    with PortReservation() as ports:
        provision_fleet(tmp_path / "fleet", create_plan(tmp_path / "fleet", ports, tls=True))
    return FleetLayout(tmp_path / "fleet")


def enroll_box(layout, directory_name="outbox", error=None):
    client = MagicMock(config_file=layout.operator_config_file)
    client.config.ca_file, client.enroll_box.side_effect = layout.ca_file, error
    output_directory = layout.directory.with_name(directory_name)
    return enroll_and_write_files(client, "bus-7", output_directory).with_name("ca.pem")


def test_each_step_writes_and_lists_the_file_of_an_external_box(layout):
    ca_file = enroll_box(layout)
    for step in ("add", "promote", "retire", "retire"):
        assert rotate_authority(layout, step).count(ca_file) == 1
        assert ca_file.read_bytes() == layout.ca_file.read_bytes()


def test_repeated_enroll_repairs_a_directory_that_missed_a_step(layout, tmp_path):
    directory = enroll_box(layout).parent
    shutil.move(directory, tmp_path / "moved")
    rotate_authority(layout, "add")
    assert not directory.exists()
    shutil.move(tmp_path / "moved", directory)
    assert enroll_box(layout).read_bytes() == layout.ca_file.read_bytes()


def test_rotation_omits_a_directory_that_another_fleet_now_uses(layout):
    ca_file = enroll_box(layout)
    ca_file.write_bytes(b"another authority")
    assert ca_file not in rotate_authority(layout, "add")
    assert ca_file.read_bytes() == b"another authority"


def test_rotation_in_a_copy_of_the_fleet_omits_the_originals_boxes(layout, tmp_path):
    ca_file = enroll_box(layout)
    copy = FleetLayout(shutil.copytree(layout.directory, tmp_path / "copy"))
    assert ca_file not in rotate_authority(copy, "add")
    assert ca_file.read_bytes() == layout.ca_file.read_bytes()


def test_failed_enroll_keeps_the_authority(layout):
    ca_file = enroll_box(layout)
    ca_file.write_bytes(b"newer authority")
    with pytest.raises(OperationError):
        enroll_box(layout, error=OperationError("certificate verify failed"))
    assert ca_file.read_bytes() == b"newer authority"


def test_enroll_keeps_the_authority_that_the_template_names(layout):
    layout.ca_file.with_name("company.pem").write_bytes(b"company authority")
    template_file = layout.ca_file.with_name("box-template.toml")
    template_file.write_text(template_file.read_text().replace("ca.pem", "company.pem"))
    for _ in range(2):
        assert enroll_box(layout).read_bytes() == b"company authority"


def test_rotation_writes_each_directory_of_one_box(layout):
    ca_files = {enroll_box(layout, name) for name in ("first", "second")}
    assert ca_files <= set(rotate_authority(layout, "add"))


def test_enroll_succeeds_if_its_record_cannot_be_written(layout, caplog):
    layout.ca_file.with_name("ca-files").touch()
    assert enroll_box(layout).with_name("credential").exists()
    assert "rotate authority" in caplog.text


def test_enroll_from_an_earlier_copy_keeps_an_added_authority(layout, tmp_path):
    ca_file = enroll_box(layout)
    copy = FleetLayout(shutil.copytree(layout.directory, tmp_path / "copy"))
    rotate_authority(layout, "add")
    assert enroll_box(copy) == ca_file
    assert ca_file.read_bytes() == layout.ca_file.read_bytes()
