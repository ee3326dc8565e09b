import numpy as np
import pytest

from mirabel.harness.conditions import BoxConditions
from mirabel.harness.faults.updates import UpdateFaults
from mirabel.learning.exchange.updates import create_random_update, decode_update, inspect_update
from mirabel.scheduling.demand import TaskGuidance
from mirabel.wire.boxes import Directive, ModelPointer
from tests.support.learning import load_small_model
from tests.support.scenarios import create_event, create_scenario

MODEL = load_small_model()
UPDATE = create_random_update(MODEL, 0, bits=2.5)


def create_faults(kind, **keys):
    return UpdateFaults(
        BoxConditions(create_scenario(create_event(kind, 0, 200, **keys)), 0), MODEL
    )


@pytest.mark.parametrize("payload", [UPDATE, None])
def test_flood_sends_a_whole_valid_update_in_its_window(payload):
    faults = create_faults("upload_flood", window_s=5)
    directive = Directive(1, 100.0, 3.0, False, ModelPointer(1, "a"), TaskGuidance((), ()))
    lead_s = faults.alter_directive(directive, 20.0).upload_lead_s
    assert 115 <= faults.flood_time_s == pytest.approx(120 + 3 - lead_s)
    altered = faults.alter_update(payload, 1, 110.0)
    assert len(altered) > 4 * MODEL.parameter_count
    assert (inspect_update(MODEL, altered).norm > 0) == (payload is not None)
    assert faults.alter_directive(directive, 220.0) == directive
    assert faults.alter_update(payload, 1, 310.0) is payload


def test_bad_update_is_altered_only_during_its_event():
    faults = create_faults("bad_update", mode="scaled")
    altered = decode_update(MODEL, faults.alter_update(UPDATE, 1, 100.0))[1]
    np.testing.assert_allclose(altered, 1000 * decode_update(MODEL, UPDATE)[1], rtol=1e-6)
    assert faults.alter_update(UPDATE, 1, 300.0) is UPDATE
