"""A replica's own copy is read whole or not at all."""

import pytest

from mirabel.cluster.ports import PortReservation
from mirabel.common.errors import OperationError
from mirabel.coordinator.consensus import copy_file
from mirabel.coordinator.consensus.incarnations import DiskMemory, DiskRecord, Incarnation, VoteMark
from mirabel.coordinator.consensus.state import Generation, Transaction, create_seed, encode_record
from mirabel.coordinator.metadata import Entry
from tests.support.device_damage import simulate_device_damage
from tests.support.replicas import create_configs

GENERATION = Generation(3, "a")
RECORDS = [encode_record(Transaction("id", {"key": Entry(b"value", index)})) for index in range(3)]


@pytest.fixture
def file(tmp_path):
    with PortReservation() as ports:
        config = create_configs(tmp_path, ports, 3)[0]
    config.data_dir.mkdir()
    file = copy_file.CopyFile(config)
    file.replace_copy(GENERATION, create_seed(GENERATION, None))
    file.append_records(RECORDS[:2])
    return file


def test_no_changed_byte_or_lost_tail_gives_another_state(file):
    content, expected = file.path.read_bytes(), file.read_copy()
    assert expected[1].entries == {"key": Entry(b"value", 2)}
    for offset in [*range(20), *range(4090, len(content))]:
        flipped = content[:offset] + bytes([content[offset] ^ 4]) + content[offset + 1 :]
        for damaged in (flipped, content[:offset], content[:offset].ljust(len(content), b"\0")):
            file.path.write_bytes(damaged)
            assert file.read_copy() == (expected if file.is_intact() else None)


def test_append_that_a_crash_tore_leaves_the_earlier_state(file):
    content, expected = file.path.read_bytes(), file.read_copy()
    file.append_records(RECORDS[2:])
    assert file.read_copy()[1].revision == 3
    file.path.write_bytes(content + file.path.read_bytes()[len(content) : -5])
    assert file.read_copy() == expected


def test_later_format_is_refused_rather_than_replaced(file, monkeypatch):
    monkeypatch.setattr(copy_file, "FORMAT", 3)
    with pytest.raises(OperationError, match="format is 4, expected 3"):
        file.read_copy()


def test_memory_of_the_disks_is_saved_with_each_write_and_survives_a_torn_one(file):
    incarnation = Incarnation(2**40, "a" * 24)
    record = DiskRecord(
        incarnation, VoteMark(incarnation, Generation(2**40, "b" * 24), 2**40, bytes(16))
    )
    memory = DiskMemory(incarnation, {str(index) * 64: record for index in range(5)})
    file.memory = memory
    file.append_records([])
    header = file.path.read_bytes()[:512]
    file.memory = DiskMemory()
    file.append_records(RECORDS[2:])
    file.path.write_bytes(content := header + file.path.read_bytes()[512:])
    assert (file.read_copy()[1].revision, file.memory) == (2, memory)
    file.path.write_bytes(content.replace(b"b" * 24, b"c" * 24, 1))
    assert file.read_copy() is None


def test_check_reads_the_device_and_not_the_page_cache(file, monkeypatch):
    with simulate_device_damage(monkeypatch, file.path):
        assert file.read_copy() is not None
        assert not file.is_intact()
