"""Steps that change a fleet's directory can be run again."""

import shutil

import pytest

from mirabel.cluster import provisioning
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.ports import PortReservation
from mirabel.cluster.rotation import rotate_authority, rotate_secret
from mirabel.common.errors import InputError
from tests.support.clusters import create_plan


@pytest.fixture
def plan(tmp_path):
    with PortReservation() as ports:
        yield create_plan(tmp_path, ports, tls=True)


@pytest.mark.parametrize("rotate_key", [rotate_secret, rotate_authority])
def test_repeated_rotation_step_keeps_the_keys(tmp_path, plan, rotate_key):
    provisioning.provision_fleet(tmp_path, plan)
    for step in ("add", "promote", "retire"):
        first, second = (rotate_key(FleetLayout(tmp_path), step)[0].read_bytes() for _ in range(2))
        assert first == second


def test_interrupted_provisioning_leaves_no_files(tmp_path, plan, monkeypatch):
    def interrupt_write(*_):
        raise KeyboardInterrupt

    expected_paths = set(tmp_path.iterdir())
    monkeypatch.setattr(provisioning, "write_box_files", interrupt_write)
    with pytest.raises(KeyboardInterrupt):
        provisioning.provision_fleet(tmp_path, plan, bootstrap=True)
    assert set(tmp_path.iterdir()) == expected_paths


def test_provisioning_replaces_the_files_of_a_killed_attempt(tmp_path, plan, monkeypatch):
    def copy_files(_):
        shutil.copytree(tmp_path / "first", tmp_path / "killed")

    with monkeypatch.context() as patch:
        patch.setattr(provisioning._Provisioner, "write_operator", copy_files)
        provisioning.provision_fleet(tmp_path / "first", plan, bootstrap=True)
    provisioning.provision_fleet(tmp_path / "killed", plan, bootstrap=True)
    assert FleetLayout(tmp_path / "killed").operator_config_file.exists()


def test_provisioning_keeps_a_fleet_whose_operator_directory_was_moved(tmp_path, plan):
    provisioning.provision_fleet(tmp_path, plan)
    (tmp_path / "operator").rename(tmp_path / "moved")
    expected_paths = set(tmp_path.rglob("*"))
    with pytest.raises(InputError, match="already exists"):
        provisioning.provision_fleet(tmp_path, plan)
    assert set(tmp_path.rglob("*")) == expected_paths


@pytest.mark.parametrize("name", ["data", "records"])
def test_provisioning_keeps_files_that_were_added_after_a_killed_attempt(tmp_path, plan, name):
    for directory_name in (".incomplete", name):
        (tmp_path / directory_name).mkdir()
    (tmp_path / name / "frames.npz").touch()
    with pytest.raises(InputError, match="already exists"):
        provisioning.provision_fleet(tmp_path, plan)
    assert (tmp_path / name / "frames.npz").exists()
