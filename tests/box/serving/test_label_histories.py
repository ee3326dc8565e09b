"""No history of reused ids, refusals, crashes and old disks gives a token's label to another frame.

Each seed drives real servers. Every frame has different pixels.
"""

import itertools
import os
import random
import shutil
import time
from unittest import mock

import numpy as np
import pytest

from mirabel.box.serving import answers, labels
from mirabel.box.storage import frames, label_tokens
from mirabel.box.storage.frame_segments import Record
from mirabel.box.storage.label_tokens import hash_token
from tests.support.serving import SPEC, create_images, encode_inference, run_server_process

BOOT_COUNT, STEP_COUNT = 6, 40
REQUEST_IDS = ("1", "2", "8f14e45f-ceea-467f-a0e6-0c1d2b3a4f5e")


class WrongFrameError(AssertionError):
    pass


class History:
    def __init__(self, directory, seed):
        self._directory = directory
        self._random = random.Random(seed)
        self._frame_seeds = itertools.count()
        self._answers = []  # each token, with its frame and its tasks
        self._snapshots = []
        self.accepted_count = self.accepted_after_boot_count = 0

    def run(self):
        for boot in range(BOOT_COUNT):
            data_dir = self._directory / "data"
            data_dir.mkdir(exist_ok=True)
            options = {
                "stored_frames": {"sample_fraction": self._random.choice((0.5, 1.0, 1.0))},
                "label_store_bytes_max": self._random.choice((1, 10_000, 1 << 20)),
                "unique_request_ids": self._random.random() < 0.5,
            }
            entropy = mock.Mock(randbits=random.Random(self._random.random()).getrandbits)
            with (
                mock.patch.object(label_tokens, "secrets", entropy),
                run_server_process(data_dir, version=0, **options) as server,
            ):
                self._run_boot(server)
                if self._random.random() < 0.5:  # otherwise the block's end kills it
                    server.stop()
            self._snapshots.append(shutil.copytree(data_dir, self._directory / str(boot)))
            self._damage_disk(data_dir)

    def _run_boot(self, server):
        server.shared_state.record_coordinator_time(time.time())
        draw, earlier_count = self._random, len(self._answers)
        assert self._send_frame(server).status == 503
        server.serve_model(1)
        for _ in range(STEP_COUNT):
            if draw.random() < 0.1:
                assert self._send_frame(server, parameters={"timeout": 1}).status == 503
            elif draw.random() < 0.4 or not self._answers:
                assert self._send_frame(server).status == 200
            else:
                index = draw.randrange(len(self._answers))
                is_accepted = self._post_label(server, *self._answers[index])
                self.accepted_count += is_accepted
                self.accepted_after_boot_count += is_accepted and index < earlier_count

    def _send_frame(self, server, **fields):
        frame = create_images(1, next(self._frame_seeds))
        model_name = self._random.choice(("crowding", "doors", "_all"))
        path, request_id = f"/v2/models/{model_name}/infer", self._random.choice(REQUEST_IDS)
        reply = server.send_request(encode_inference(frame, path, id=request_id, **fields))
        if reply.status == 200:
            tasks = SPEC.task_names if model_name == "_all" else (model_name,)
            self._answers.append((reply.document["parameters"]["label_token"], frame, tasks))
        return reply

    def _post_label(self, server, token, frame, tasks):
        task, label = self._random.choice(tasks), frame.item(0) % 3
        counts = server.post_labels({"token": token, "task": task, "label": label})
        examples = server.shared_state.read_examples()
        assert len(examples) == counts["accepted"]
        actual = (examples.task_indices.tolist(), examples.labels.tolist())
        is_expected = actual == ([SPEC.task_names.index(task)], [label])
        if len(examples) and not (is_expected and np.array_equal(examples.inputs, frame)):
            raise WrongFrameError(f"the label of token {token} has reached another frame")
        return counts["accepted"]

    def _damage_disk(self, data_dir):
        draw = self._random
        fault = draw.choice(("none", "old_disk", "old_file", "power_cut", "power_cut"))
        if fault == "old_disk":
            shutil.rmtree(data_dir)
            shutil.copytree(draw.choice(self._snapshots), data_dir)
        elif fault == "old_file":
            if paths := sorted(draw.choice(self._snapshots).glob("frames/*")):
                shutil.copy(draw.choice(paths), data_dir / "frames")
        elif fault == "power_cut":  # each file loses its end, independently
            for path in sorted(data_dir.glob("frames/*")):
                os.truncate(path, draw.randint(path.stat().st_size // 2, path.stat().st_size))


def run_history(directory, seed):
    (history := History(directory, seed)).run()
    return history


@pytest.fixture(autouse=True)
def _skip_waits(monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    monkeypatch.setattr("mirabel.box.serving.server._NATIVE_CALIBRATION_COUNT", 1)


@pytest.fixture(autouse=True)
def _continue_segments(monkeypatch):
    """Only a boot that continues a truncated segment writes where older records point."""
    monkeypatch.setattr(frames, "_BOOT_SEGMENT_COUNT_MAX", 1)


@pytest.mark.parametrize("seed", range(6))
def test_label_reaches_only_the_frame_of_its_token(tmp_path, monkeypatch, seed):
    if seed >= 4:
        monkeypatch.setattr(frames, "_BOOT_SEGMENT_COUNT_MAX", BOOT_COUNT)
    history = run_history(tmp_path, seed)
    assert history.accepted_count > history.accepted_after_boot_count > 5


def plant_counter_without_prefix(patch):
    patch.setattr(answers, "generate_tokens", lambda: (b"%d" % n for n in itertools.count()))


def plant_hash_without_prefix(patch):
    for module in (frames, labels):
        patch.setattr(module, "hash_token", lambda token: hash_token(token[16:]))


def plant_missing_checksum(patch):
    """After a power cut, a record can then point to the bytes of a later frame."""
    patch.setattr(Record, "compute_checksum", lambda *_: 0)


@pytest.mark.parametrize(
    "plant_bug", [plant_counter_without_prefix, plant_hash_without_prefix, plant_missing_checksum]
)
def test_planted_bug_is_found(tmp_path_factory, monkeypatch, plant_bug):
    plant_bug(monkeypatch)
    with pytest.raises(WrongFrameError):
        list(map(run_history, (tmp_path_factory.mktemp("history") for _ in range(4)), range(4)))
