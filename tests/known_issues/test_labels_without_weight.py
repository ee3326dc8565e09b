import pytest

from mirabel.box.agent.model_planner import ModelPlanner
from mirabel.box.agent.round_machine import RoundMachine, StoreUpdate
from mirabel.box.storage.models import ModelFile
from mirabel.learning.variants.selection import VariantSelector
from mirabel.scheduling.demand import TaskGuidance
from mirabel.wire.boxes import Directive, ModelPointer
from tests.support.learning import create_data, load_small_model, serve_examples, train_small_model


@pytest.mark.xfail(
    reason="only the trainer builds an update, so a box whose trainer is starved has no weight",
    strict=True,
    raises=AssertionError,
)
def test_a_box_with_labels_uploads_although_its_trainer_gets_no_cpu_time():
    base, pointer, selector = ModelFile(1, 0, "a"), ModelPointer(1, "a"), VariantSelector(3)
    selector.start_model(pointer, 0, 0.0)
    machine = RoundMachine(120.0, ModelPlanner([base], base, selector), None)
    guidance = TaskGuidance((0.4, 0.3, 0.3), (1.0, 1.0, 1.0))
    machine.accept_directive(Directive(5, 120.0, 10.0, False, pointer, guidance), 0.0)
    examples = serve_examples(load_small_model(), train_small_model(), create_data(200, 1), 0)
    selector.observe_labels(examples, 10.0)
    assert [type(item) for item in machine.handle_timer(machine.wake_time_s)] == [StoreUpdate]
