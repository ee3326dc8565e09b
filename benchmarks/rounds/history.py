"""Time a replica's start and the operator's reads with no history and with 90 days of it.

python -m benchmarks.rounds.history --days 0 90 --boxes 1000
"""

import shutil
import tempfile
import time
import zipfile
from datetime import UTC, datetime
from pathlib import Path
from random import Random

import msgspec
from msgspec.structs import replace

from benchmarks.rounds.measurement import create_parser, print_result, time_call
from mirabel.cluster.backups import prepare_restore, write_backup
from mirabel.cluster.local import LocalCluster
from mirabel.coordinator.protocol.commits import format_time
from mirabel.coordinator.protocol.history import PACKED_MANIFEST_COUNT, encode_history
from mirabel.coordinator.protocol.records import StoredHistory
from mirabel.coordinator.storage.backup import INDEX_NAME, write_blob
from mirabel.coordinator.storage.blobs import BlobKey
from mirabel.wire.manifest import CountedUpdate, Manifest
from tests.support.clusters import run_cluster

ROUND_PERIOD_S = 120


def append_histories(archive, round_count, box_count):
    """Write `round_count` packed manifests that end now, and return the catalog's entries."""
    random = Random(0)
    updates = tuple(
        CountedUpdate(f"box-{index:04}", random.randbytes(32).hex(), random.random() / box_count)
        for index in range(box_count)
    )
    template = Manifest(
        round=0,
        status="committed",
        version=1,
        base_version=1,
        model_digest="0" * 64,
        task_weights={},
        updates=updates,
        commit_delay_s=0.5,
    )
    histories = []
    for last_round in range(PACKED_MANIFEST_COUNT, round_count + 1, PACKED_MANIFEST_COUNT):
        contents = {}
        for number in range(last_round - PACKED_MANIFEST_COUNT + 1, last_round + 1):
            time_s = time.time() - (round_count - number) * ROUND_PERIOD_S
            decided_at = format_time(datetime.fromtimestamp(time_s, UTC))
            contents[number] = msgspec.json.encode(
                replace(template, round=number, decided_at=decided_at)
            )
        content = encode_history(contents)
        key = BlobKey.from_content(last_round, "history", content)
        write_blob(archive, key, content)
        histories.append(StoredHistory(key, last_round, len(contents), time_s))
    return tuple(histories)


def measure_history(directory, round_count, box_count):
    small_file, large_file = directory / "small.zip", directory / "large.zip"
    with run_cluster(directory, box_count=0, round_period_s=ROUND_PERIOD_S) as cluster:
        cluster.create_operator_client().freeze_fleet()
        index = write_backup(cluster.create_operator_client(), small_file)
    with zipfile.ZipFile(small_file) as source, zipfile.ZipFile(large_file, "w") as archive:
        for key in index.catalog.list_keys():
            write_blob(archive, key, source.read(key.file_name))
        catalog = replace(
            index.catalog, histories=append_histories(archive, round_count, box_count)
        )
        # `last_reports` has a copy of the original index, which a restore would prefer.
        index = replace(index, catalog=catalog, last_reports=b"")
        archive.writestr(INDEX_NAME, msgspec.json.encode(index))
    shutil.rmtree(directory / "data")
    prepare_restore(cluster.layout, large_file, None)
    with LocalCluster(directory):
        pass
    started_s = time.monotonic()
    with LocalCluster(directory) as cluster:
        start_s = time.monotonic() - started_s
        client = cluster.create_operator_client()
        figures = {"start_s": start_s, "rollback_s": time_call(client.roll_back, 1)}
        if round_count:
            since_s = time.time() - round_count * ROUND_PERIOD_S / 2
            figures |= {
                "explain_s": time_call(client.explain_box, "box-0001", round_count // 2),
                "since_10_rounds_s": time_call(client.list_manifests, None, 10, since_s),
                "newest_720_rounds_s": time_call(client.list_manifests, None, 720),
            }
    return figures | {"stored_mb": large_file.stat().st_size / 1e6}


def main():
    parser = create_parser(__doc__)
    parser.add_argument("--days", type=float, nargs="+", default=[0, 90])
    parser.add_argument("--boxes", type=int, default=1000)
    options = parser.parse_args()
    for days in options.days:
        with tempfile.TemporaryDirectory(dir=options.directory) as name:
            round_count = int(days * 86_400 / ROUND_PERIOD_S)
            print_result(
                days=days, **measure_history(Path(name).resolve(), round_count, options.boxes)
            )


if __name__ == "__main__":
    main()
