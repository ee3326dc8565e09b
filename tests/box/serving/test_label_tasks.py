"""Which task a label is read for, after the served model has changed."""

from unittest.mock import Mock

import pytest

from mirabel.box.serving.inference import InferenceEndpoint
from mirabel.learning.model.spec import TaskSpec
from tests.support.learning import load_small_model

WEATHER = TaskSpec("weather", 3, class_names=("sun", "rain", "snow"))


@pytest.mark.parametrize(
    ("task", "is_replacement"),
    [
        (TaskSpec("weather", 2, class_names=("sun", "rain")), False),
        (TaskSpec("weather", 2, class_names=("rain", "sun")), True),
        (TaskSpec("graffiti", 2), True),
    ],
)
def test_task_that_reuses_an_index_replaces_one_with_more_classes(task, is_replacement):
    model, engine = load_small_model(), Mock()
    endpoint = InferenceEndpoint(model, engine, 0.15, 1)
    for item in (WEATHER, task):
        engine.loaded.model = model.replace_tasks((*model.spec.tasks, item))
        tasks = endpoint.get_tasks()
    assert tasks[model.task_count] == (task if is_replacement else WEATHER)


def test_name_of_a_task_that_moved_to_a_lower_index_has_only_that_index():
    model, engine = load_small_model(), Mock()
    endpoint = InferenceEndpoint(model, engine, 0.15, 1)
    for added in ((TaskSpec("graffiti", 2), WEATHER), (WEATHER,)):
        engine.loaded.model = model.replace_tasks((*model.spec.tasks, *added))
        tasks = endpoint.get_tasks()
    assert [index for index, task in tasks.items() if task == WEATHER] == [model.task_count]


def test_class_names_stay_known_after_a_rollback_to_numbered_classes():
    model, engine = load_small_model(), Mock()
    endpoint = InferenceEndpoint(model, engine, 0.15, 1)
    for item in (TaskSpec("weather", 3), WEATHER, TaskSpec("weather", 3)):
        engine.loaded.model = model.replace_tasks((*model.spec.tasks, item))
        tasks = endpoint.get_tasks()
    assert tasks[model.task_count] == WEATHER
