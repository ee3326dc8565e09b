import pytest

from mirabel.coordinator.storage.spool import UploadSpool


@pytest.fixture
def spool(tmp_path):
    return UploadSpool(tmp_path / "spool")


def store_prefix(spool, box_id, round_number=1):
    with spool.open_file(round_number, box_id, "digest", resumes=False) as file:
        file.path.write_bytes(b"prefix")
    return file


async def test_only_the_same_update_of_the_same_round_resumes(spool):
    store_prefix(spool, "box-a")
    for round_number, digest, expected_bytes in [(2, "digest", 0), (1, "x", 0), (1, "digest", 6)]:
        with spool.open_file(round_number, "box-a", digest, resumes=True) as file:
            assert await spool.count_received_bytes(file) == expected_bytes


async def test_a_replaced_file_lasts_exactly_as_long_as_its_request(spool):
    idle = store_prefix(spool, "box-a")
    with spool.open_file(1, "box-a", "digest", resumes=False) as active:
        active.path.write_bytes(b"abc")
        newest = store_prefix(spool, "box-a")
        assert [await spool.count_received_bytes(file) for file in (idle, active)] == [0, 3]
    assert [await spool.count_received_bytes(file) for file in (active, newest)] == [0, 6]


async def test_pruning_keeps_later_rounds(spool):
    files = [store_prefix(spool, f"box-{number}", number) for number in (1, 2)]
    spool.prune_rounds(1)
    assert [await spool.count_received_bytes(file) for file in files] == [0, 6]
    assert [spool.get_resumable(file.round, file.box_id) for file in files] == [None, files[1]]


def test_no_other_user_can_read_the_spool(tmp_path):
    UploadSpool(tmp_path / "spool")
    assert (tmp_path / "spool").stat().st_mode & 0o077 == 0
