import contextlib
import time
from unittest.mock import Mock

import numpy as np

from mirabel.box.shared_state import SharedState
from mirabel.box.storage.label_log import LabelLogWriter, LabelRecord, find_log_end
from mirabel.box.training import trainer
from tests.support.learning import create_data, load_small_model, serve_examples


def test_label_is_read_once_the_agent_has_seen_it_and_gets_that_time(tmp_path, monkeypatch):
    model, core = load_small_model(), Mock()
    core.is_idle_under.return_value = False
    monkeypatch.setattr(trainer, "TrainerCore", Mock(return_value=core))
    state = SharedState(model)
    examples = serve_examples(model, model.initialize_weights(1), create_data(3, seed=2), 1)
    record = LabelRecord(time.time() - 100, examples)
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as earlier_boot:
        earlier_boot.append_record(record)
    state.set_label_log_end(find_log_end(tmp_path))
    state.record_label_flush(0.0)
    with contextlib.closing(LabelLogWriter(tmp_path, 1 << 20)) as writer:
        for flush_time_s in (10.0, None, 20.0, None):
            writer.append_record(record)
            state.set_label_log_end(writer.end)
            if flush_time_s:
                state.record_label_flush(flush_time_s)

    trainer.Trainer(tmp_path, model, Mock(), Mock(), Mock(), state).accept_job(Mock(), 30.0)

    earlier, *later = [(len(call.args[0]), call.args[1]) for call in core.add_labels.call_args_list]
    assert earlier[1] <= -70
    assert later == [(3, 10), (6, 20)]
    positions = np.concatenate([call.args[2] for call in core.add_labels.call_args_list])
    assert len(positions) == 12
    assert (np.diff(positions) > 0).all()
