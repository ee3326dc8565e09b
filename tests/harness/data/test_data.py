import gzip
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.harness.data import cache
from mirabel.harness.data.assets import prepare_assets
from mirabel.harness.data.drifts import DRIFT_FAMILIES
from mirabel.harness.data.fashion_mnist import read_fashion_mnist
from mirabel.harness.data.pools import drift_images, load_pools
from mirabel.harness.data.sources import DataSettings, Part, open_source
from mirabel.harness.events import Drift
from mirabel.harness.scenario import Distribution, Scenario
from mirabel.learning.datasets.datasets import read_dataset
from mirabel.learning.fitting.initial_training import QUICK_INITIAL_STEP_COUNT
from mirabel.learning.model.model import load_model


@pytest.fixture
def cache_directory(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return cache.get_cache_directory()


def create_scenario(source="synthetic", task="road_hazards", seed=1):
    drift = Drift(start_s=0, duration_s=5, task=task, name="rain")
    data = DataSettings(str(source))
    return Scenario(name="test", seed=seed, duration_s=10, box_count=2, data=data, events=(drift,))


def measure_accuracy(model, weights, task_index, inputs, labels):
    prediction = model.predict(weights, inputs, np.full(len(labels), task_index))
    return np.mean(prediction.probabilities.argmax(axis=1) == labels)


def test_version_1_is_good_but_imperfect_and_every_drift_defeats_it():
    assets = prepare_assets(DataSettings(initial_step_count=QUICK_INITIAL_STEP_COUNT), 1)
    model, source = load_model(assets.spec), open_source(DataSettings(), 1)
    weights = model.deserialize(assets.initial_model_file.read_bytes())
    for task_index in range(model.task_count):
        images, labels = source.draw_examples(Part.UNLABELLED_REQUESTS, task_index, 900)
        labels = labels[:, task_index]
        assert 0.75 < measure_accuracy(model, weights, task_index, images, labels) < 0.98
        for name in (*DRIFT_FAMILIES, "unnamed"):
            drifted = drift_images(
                images, source, Distribution(name, 1), 1, np.random.default_rng(0)
            )
            assert measure_accuracy(model, weights, task_index, drifted, labels) < 0.5


@pytest.mark.parametrize("task_index", range(3))
def test_random_features_do_not_solve_the_scenes(task_index):
    source = open_source(DataSettings(), 1)
    model = load_model(source.spec)
    images, labels = source.draw_examples(Part.VERSION_1, task_index, 4000)
    labels = labels[:, task_index]
    features = model.backbone.compute_features(model.initialize_weights(1), images)
    head = np.linalg.lstsq(features[:3000], np.eye(6)[labels[:3000]])[0]
    assert np.mean((features[3000:] @ head).argmax(axis=1) == labels[3000:]) < 0.65


@pytest.mark.parametrize("shape", [(28, 28), (10, 16, 3)])
def test_a_drift_grows_with_severity_and_depends_on_name_and_seed(tmp_path, shape):
    images = np.random.default_rng(0).integers(256, size=(200, *shape), dtype=np.uint8)
    np.savez(tmp_path / "data.npz", images=images, labels_a=np.arange(200) % 2)
    source = open_source(DataSettings(str(tmp_path / "data.npz")), 1)

    def apply(name, severity, seed=1):
        distribution, generator = Distribution(name, severity), np.random.default_rng(0)
        return drift_images(images, source, distribution, seed, generator).astype(int)

    changes = [np.abs(apply("x", severity) - images).mean() for severity in (0, 0.2, 1)]
    assert 0 == changes[0] < changes[1] < changes[2]
    assert np.array_equal(apply("x", 1), apply("x", 1))
    assert not np.array_equal(apply("x", 1), apply("y", 1))
    assert not np.array_equal(apply("x", 1), apply("x", 1, seed=2))


def test_a_tilt_only_rotates_the_image():
    source = open_source(DataSettings(), 1)
    images = np.zeros((1, 21, 31, 3), np.uint8)
    images[0, 10, 23] = 255  # 8 pixels right of the centre
    for name, expected in (("tilt_left", (6, 22)), ("tilt_right", (14, 22))):
        tilted = drift_images(images, source, Distribution(name, 1), 1, np.random.default_rng(0))
        assert np.unravel_index(tilted[0, ..., 0].argmax(), (21, 31)) == expected
        assert np.count_nonzero(tilted[0, ..., 0]) <= 6


def test_no_image_of_a_dataset_is_in_two_parts(tmp_path, cache_directory):
    images = np.random.default_rng(0).integers(256, size=(400, 8, 8), dtype=np.uint8)
    path = tmp_path / "data.npz"
    np.savez(path, images=images, labels_a=images[:, 0, 0] % 3, labels_b=images[:, 0, 1] % 2)
    pools = load_pools(create_scenario(path, "b"))
    parts = [
        pools.inputs[[row for task in (0, 1) for row in pools.get_rows(task, None, labelled)]]
        for labelled in (False, True)
    ]
    assets = prepare_assets(
        DataSettings(str(path), model="mirabel.learning.reference:create_small_backbone"), 1
    )
    parts.append(read_dataset(assets.validation_file)[1].inputs)
    parts.append(open_source(DataSettings(str(path)), 1).draw_examples(Part.VERSION_1, 0, 400)[0])
    distinct = [{image.tobytes() for image in part} for part in parts]
    assert sum(map(len, distinct)) == len(set().union(*distinct)) == 400
    rows = pools.get_rows(0, None, False)
    assert np.array_equal(pools.labels[rows, 0], pools.inputs[rows, 0, 0] % 3)


def test_pools_depend_only_on_the_scenario(cache_directory, tmp_path, monkeypatch):
    first = load_pools(create_scenario())
    assert len(first.get_rows(2, Distribution("rain", 1), True)) > 0
    assert not np.array_equal(first.inputs, load_pools(create_scenario(seed=2)).inputs)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "other"))
    assert np.array_equal(first.inputs, load_pools(create_scenario()).inputs)


@pytest.mark.parametrize(
    ("key", "row_count", "task", "message"),
    [
        ("images", 2, "a", "labels_a has 2 labels, too few"),
        ("images", 200, "b", r"events\[0\].task = 'b'"),
        ("inputs", 200, "a", "a drift needs images"),
    ],
)
def test_unusable_data_is_refused(tmp_path, cache_directory, key, row_count, task, message):
    arrays = {key: np.zeros((row_count, 4, 4), np.uint8), "labels_a": np.arange(row_count) % 2}
    np.savez(tmp_path / "data.npz", **arrays)
    with pytest.raises(InputError, match=message):
        load_pools(create_scenario(tmp_path / "data.npz", task))


def test_concurrent_users_create_an_entry_once_and_a_failure_leaves_none(cache_directory):
    calls = []

    def create_files(directory):
        calls.append(directory)
        (directory / "file").write_text(str(len(calls)))
        time.sleep(0.05)
        if len(calls) == 1:
            raise InputError("interrupted")

    with pytest.raises(InputError):
        cache.get_cached_directory("test", 1, create_files)
    with ThreadPoolExecutor(4) as executor:
        entries = executor.map(
            cache.get_cached_directory, ["test"] * 4, [1] * 4, [create_files] * 4
        )
        assert [(entry / "file").read_text() for entry in entries] == ["2"] * 4


def test_only_old_entries_above_the_limit_are_evicted(cache_directory, monkeypatch):
    monkeypatch.setattr(cache, "CACHE_BYTES_MAX", 150)

    def create_entry(key):
        return cache.get_cached_directory(
            "t", key, lambda path: (path / "f").write_bytes(bytes(100))
        )

    entries = [create_entry(key) for key in range(3)]
    os.utime(entries[1], (0, 0))
    create_entry(3)
    assert [entry.exists() for entry in entries] == [True, False, True]


def test_fashion_mnist_becomes_three_tasks(tmp_path):
    with pytest.raises(InputError, match="install dataset-fashion-mnist"):
        read_fashion_mnist(tmp_path)
    arrays = {"images-idx3": np.full((10, 28, 28), 7), "labels-idx1": np.arange(10)}
    for part in ("train", "t10k"):
        for name, array in arrays.items():
            header = bytes([0, 0, 8, array.ndim]) + np.array(array.shape, ">u4").tobytes()
            content = gzip.compress(header + array.astype(np.uint8).tobytes())
            (tmp_path / f"{part}-{name}-ubyte.gz").write_bytes(content)
    spec, data = read_fashion_mnist(tmp_path)
    assert [task.class_count for task in spec.tasks] == [10, 3, 5]
    assert data.inputs.shape == (20, 28, 28)
    assert [labels[9] for labels in data.labels] == [9, 1, 3]  # an ankle boot: winter, shoe


def test_shuffled_labels_make_only_their_task_hard():
    plain = open_source(DataSettings(), 1)
    hard = open_source(DataSettings(shuffled_label_fraction={"road_hazards": 0.6}), 1)
    assert hard.cache_key != plain.cache_key
    for task_index, expected_fraction in ((0, 0), (2, 0.6 * 5 / 6)):
        labels = [item.draw_examples(Part.VALIDATION, task_index, 600)[1] for item in (plain, hard)]
        changed_fraction = np.not_equal(*labels).any(axis=1).mean()
        assert changed_fraction == pytest.approx(expected_fraction, rel=0.15)
    with pytest.raises(InputError, match="shuffled_label_fraction key = 'road'"):
        open_source(DataSettings(shuffled_label_fraction={"road": 0.6}), 1)
    with pytest.raises(InputError, match=r"not valid with data\.mosaic_size"):
        open_source(DataSettings(shuffled_label_fraction={"road": 0.6}, mosaic_size=96), 1)
