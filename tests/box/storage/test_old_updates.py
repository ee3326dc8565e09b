"""An update of 0.4.0 records only its counts, which several runs of labels can have."""

import contextlib

import msgspec
import numpy as np
import pytest

from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord
from mirabel.box.storage.label_segments import pack_position
from mirabel.box.storage.outbox import Outbox
from mirabel.common.files import compute_digest
from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.model.examples import Examples
from tests.support.virtual_box import DAY, MODEL, draw_frames


@pytest.mark.parametrize("later_count", [4, 5])
def test_upgrade_reports_an_ambiguous_run_and_keeps_the_later_labels(tmp_path, caplog, later_count):
    generator, ends = np.random.default_rng(0), []
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as writer:
        for count in (4, later_count):
            frames, zeros = draw_frames(generator, DAY, count), np.zeros(count, np.int64)
            examples = Examples(frames, zeros, zeros, zeros > 0, zeros + 1, zeros)
            writer.append_record(LabelRecord(1.0, examples))
            ends.append(writer.end)
    record = TrainingRecord((4, 0, 0), (0, 0, 0), (1, 0, 0), 4)
    payload = encode_update(MODEL, record, np.ones(MODEL.parameter_count, np.float32))
    fields = {"format_version": 1, "round": 5, "box_id": "box", "base_version": 1}
    fields |= {"digest": compute_digest(payload), "payload": payload, "label_log_end": ends[1]}
    (tmp_path / "update").write_bytes(msgspec.msgpack.encode(fields))
    *_, labels = Outbox(tmp_path).load_update()
    assert labels.next_used.position == pack_position(ends[0])
    assert ("label_use_unknown" in caplog.messages) == (later_count == 4)
