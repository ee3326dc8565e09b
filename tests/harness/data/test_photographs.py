import numpy as np
import pytest

from mirabel.common.errors import InputError
from mirabel.harness.data.assets import prepare_assets
from mirabel.harness.data.mosaics import MosaicComposer
from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS, apply_photograph_drift
from mirabel.harness.data.pools import load_pools
from mirabel.harness.data.sources import DataSettings, MosaicSource, Part, open_source
from mirabel.harness.traffic import NO_LABEL, Traffic
from mirabel.learning.datasets.datasets import DatasetOptions, read_dataset
from mirabel.learning.datasets.images import decode_image, open_image
from tests.support.commands import invoke_command
from tests.support.photographs import COLOURS, write_photographs
from tests.support.scenarios import create_event, create_scenario


@pytest.fixture
def dataset_file(tmp_path):
    return write_photographs(tmp_path / "photographs.npz")


def create_small_scenario(dataset_file, *events, **traffic):
    return create_scenario(
        *events,
        duration_s=1,
        box_count=1,
        traffic={"task_mix": {"_all": 1}, **traffic},
        data={"source": str(dataset_file), "mosaic_size": 24},
    )


def test_a_mosaics_labels_describe_its_photographs(dataset_file):
    frames, labels = MosaicSource(dataset_file, 48, 1).draw_examples(Part.VERSION_1, 3, 200)
    centres = frames[:, 8::16, 8::16].reshape(-1, 9, 1, 3).astype(int)
    all_classes = np.abs(centres - COLOURS).sum(axis=3).argmin(axis=2)
    for classes, (subject, count, companion) in zip(all_classes, labels, strict=True):
        assert classes[4] == subject
        small_counts = np.bincount(classes, minlength=5) - 4 * (np.arange(5) == subject)
        assert small_counts[:2].sum() == count
        assert small_counts[2 + companion] == 5 - count
    assert set(labels[:, 1]) == set(range(5))


def test_no_photograph_is_in_two_parts_whatever_the_seeds(dataset_file, monkeypatch):
    rows_by_part = []

    def record_rows(self, photographs, rows_by_class, *_):
        rows_by_part.append(set(np.concatenate(rows_by_class)))

    monkeypatch.setattr(MosaicComposer, "__init__", record_rows)
    for seed in (1, 2):
        MosaicSource(dataset_file, 24, seed)
    assert rows_by_part[:4] == rows_by_part[4:]
    assert sum(map(len, rows_by_part[:4])) == len(set().union(*rows_by_part)) == 500


def test_pools_and_composed_frames_draw_from_their_own_part(dataset_file, tmp_path, monkeypatch):
    composers, used_parts, initialize = [], [], MosaicComposer.__init__

    def record_composer(self, *arguments):
        composers.append(self)
        initialize(self, *arguments)

    def record_part(self, *_):
        used_parts.append(Part(composers.index(self) % len(Part)))
        return 0, [0, 0, 0]

    monkeypatch.setattr(MosaicComposer, "__init__", record_composer)
    monkeypatch.setattr(MosaicComposer, "compose_frame", record_part)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    for options in ((), ("--part", "validation"), ("--part", "requests")):
        invoke_command("compose-frames", dataset_file, tmp_path / "a.npz", "--count", 1, *options)
    assert used_parts == [Part.VERSION_1, Part.VALIDATION, Part.LABELLED_REQUESTS]
    used_parts.clear()
    pools = load_pools(create_small_scenario(dataset_file))
    for key, rows in pools.rows_by_pool.items():
        expected = Part.LABELLED_REQUESTS if key.labelled else Part.UNLABELLED_REQUESTS
        assert set(used_parts[rows.start : rows.stop]) == {expected}


def test_any_name_selects_a_drift_and_jpeg_pools_are_cached_apart(dataset_file):
    drift = create_event("drift", 0, 1, task="_all", name="dusk")
    plain, encoded = (
        load_pools(create_small_scenario(dataset_file, drift, jpeg_size=size))
        for size in (None, [16, 16])
    )
    assert not np.array_equal(plain.inputs, encoded.inputs)


def test_compose_frames_does_not_overwrite_its_photographs(dataset_file):
    with pytest.raises(InputError, match="is PHOTOGRAPHS"):
        invoke_command("compose-frames", dataset_file, dataset_file, "--count", 1)


def test_settings_that_could_have_no_effect_are_refused(tmp_path):
    with pytest.raises(InputError, match=r"data\.precision = 'int8' needs"):
        prepare_assets(DataSettings(precision="int8", initial_step_count=0), 1)
    np.savez(tmp_path / "a.npz", inputs=np.zeros((90, 4), np.float32), labels_a=np.arange(90) % 3)
    with pytest.raises(InputError, match="jpeg_size needs images"):
        load_pools(
            create_scenario(traffic={"jpeg_size": [8, 8]}, data={"source": str(tmp_path / "a.npz")})
        )


@pytest.mark.parametrize("name", PHOTOGRAPH_DRIFTS)
def test_a_drift_grows_with_severity_and_varies_between_frames(name):
    frames = (
        np.random.default_rng(0).integers(256, size=(1, 30, 30, 3), dtype=np.uint8).repeat(2, 0)
    )
    drifted = [
        apply_photograph_drift(name, severity, frames, np.random.default_rng(0)).astype(int)
        for severity in (0, 0.3, 1)
    ]
    changes = [np.abs(item - frames).mean() for item in drifted]
    assert 0 == changes[0] < changes[1] < changes[2]
    assert not np.array_equal(*drifted[2])


def test_frames_repeat_in_shots_and_no_labelled_frame_is_scored_unlabelled(dataset_file):
    scenario = create_scenario(
        create_event("drift", 0, 60, boxes=[0, 0.5], task="_all", name="night"),
        duration_s=60,
        box_count=2,
        traffic={"task_mix": {"_all": 1}, "shot_length": 8, "jpeg_size": [64, 36]},
        data={"source": str(dataset_file), "mosaic_size": 24},
    )
    pools = load_pools(scenario)
    drifted, clean = (Traffic(scenario, pools).generate_arrivals(index, 0, 60) for index in (0, 1))
    assert pools.inputs[drifted.rows].mean() < 0.5 * pools.inputs[clean.rows].mean()
    starts = clean.find_request_starts()
    assert np.array_equal(clean.task_indices, np.tile(range(3), len(starts)))
    assert np.array_equal(clean.labels.reshape(-1, 3), pools.labels[clean.rows[starts]])
    rows, is_labelled = clean.rows[starts], clean.sent_labels[starts] != NO_LABEL
    assert np.mean(np.diff(rows[~is_labelled]) == 0) == pytest.approx(7 / 8, abs=0.05)
    assert is_labelled.any()
    assert not set(rows[is_labelled]) & set(rows[~is_labelled])
    first, second = (pools.inputs[pools.get_rows(3, None, False, index)] for index in (0, 1))
    assert np.abs(first.mean(axis=(0, 1, 2)) - second.mean(axis=(0, 1, 2))).max() > 10
    assert open_image(pools.jpeg_files[5]).size == (64, 36)
    assert np.array_equal(decode_image(pools.jpeg_files[5], (24, 24, 3)), pools.inputs[5])


def test_a_drift_of_all_tasks_reaches_every_route():
    drift = create_event("drift", 5, 5, task="_all", name="night")
    scenario = create_scenario(drift, duration_s=10, box_count=1)
    pools = load_pools(scenario)
    arrivals = Traffic(scenario, pools).generate_arrivals(0, 0, 10)
    clean_rows = [row for key, rows in pools.rows_by_pool.items() if not key[1] for row in rows]
    assert np.array_equal(np.isin(arrivals.rows, clean_rows), arrivals.time_s < 5)
    assert set(arrivals.task_indices[arrivals.time_s >= 5]) == {0, 1, 2}


@pytest.mark.parametrize(
    ("shape", "labels", "message"),
    [
        ((8, 8), np.arange(90) % 3, "expected colour images"),
        ((8, 8, 3), np.arange(90) % 2, "at least 3"),
        ((8, 8, 3), np.arange(90) // 40, "class 2 has 10 photographs"),
    ],
)
def test_unsuitable_photographs_are_refused(tmp_path, shape, labels, message):
    np.savez(tmp_path / "data.npz", images=np.zeros((90, *shape), np.uint8), labels_a=labels)
    with pytest.raises(InputError, match=message):
        MosaicSource(tmp_path / "data.npz", 24, 1)


def test_synthetic_scenes_make_neither_mosaics_nor_requests_to_all_tasks():
    with pytest.raises(InputError, match="pass --dataset"):
        open_source(DataSettings(mosaic_size=96), 1)
    with pytest.raises(InputError, match="need a dataset"):
        load_pools(create_scenario(traffic={"task_mix": {"_all": 1}}))


def test_composed_jpeg_files_are_a_dataset_with_the_archives_labels(dataset_file, tmp_path):
    options = ("--count", 40, "--mosaic-size", 24, "--part", "requests")
    invoke_command("compose-frames", dataset_file, tmp_path / "day.npz", *options)
    invoke_command("compose-frames", dataset_file, tmp_path / "night", *options, "--drift", "night")
    day = read_dataset(tmp_path / "day.npz")[1]
    night = read_dataset(tmp_path / "night", DatasetOptions(image_shape=(24, 24, 3)))[1]
    assert np.array_equal(day.labels, night.labels)
    assert night.inputs.mean() < 0.5 * day.inputs.mean()
