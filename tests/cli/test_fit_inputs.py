"""What `fit` takes from its options: the meaning of a fourth channel, and the tasks to change."""

import io

import msgspec
import numpy as np
import pytest
from PIL import Image

from mirabel.box.encoded_images import EncodedImages
from mirabel.cluster.layout import FleetLayout
from mirabel.common.errors import InputError
from mirabel.common.toml_files import encode_toml, read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.learning.datasets.datasets import read_dataset, read_dataset_for_model
from mirabel.learning.model.heads import HEAD_WEIGHT
from mirabel.learning.model.model import load_model
from mirabel.learning.model.model_files import decode_description, decode_tensors
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.wire.fleet import FleetSettings
from tests.cli.test_initial_model import initialize_fleet
from tests.support.commands import invoke_command
from tests.support.learning import SMALL_SPEC

SHAPE = (8, 8, 4)
TASKS = tuple(TaskSpec(name, 2) for name in ("door", "seat"))
PIXELS = {"alpha": (0, 0, 0, 0), "data": (200, 100, 50, 0)}


@pytest.fixture
def table(tmp_path):
    rows = ["file,door,seat"]
    for index in range(40):
        colour = PIXELS["data"] if index % 2 == 0 else (10, 20, 30, 255)
        Image.new("RGBA", (16, 16), colour).save(tmp_path / f"{index}.png")
        rows.append(f"{index}.png,{index % 2},{index % 3}")
    (tmp_path / "labels.csv").write_text("\n".join(rows))
    return tmp_path / "labels.csv"


def write_model(path, **fields):
    model = load_model(ModelSpec(TASKS, input_shape=SHAPE, **fields))
    path.write_bytes(model.serialize(model.initialize_weights(0)))
    return path


@pytest.mark.parametrize("meaning", PIXELS)
def test_datasets_and_requests_resize_as_the_model_states(tmp_path, table, meaning):
    archive, model_file = tmp_path / "data.npz", tmp_path / "model"
    invoke_command(
        "convert-dataset", table, archive, "--image-size", "8x8x4", "--fourth-channel", meaning
    )
    assert (read_dataset(archive)[1].inputs[0] == PIXELS[meaning]).all()
    invoke_command(
        "fit",
        "--dataset",
        archive,
        "--training-steps",
        1,
        "--model",
        SMALL_SPEC.factory,
        "--force",
        "-o",
        model_file,
    )
    initialize_fleet(tmp_path, "--weights", model_file, "--force")
    config_file = FleetLayout(tmp_path / "fleet").get_config_file("coordinator-0")
    spec = read_toml(config_file, CoordinatorConfig).fleet.model
    assert (read_dataset_for_model(table, spec).inputs[0] == PIXELS[meaning]).all()
    images = EncodedImages(spec.input_shape, spec.get_fourth_channel())
    images.add_file((tmp_path / "0.png").read_bytes())
    assert images.decode_rows() == bytes(PIXELS[meaning]) * 64


def test_a_new_model_with_an_unstated_fourth_channel_is_refused(tmp_path, table):
    np.savez(
        tmp_path / "a.npz", images=np.zeros((40, *SHAPE), np.uint8), labels_a=np.arange(40) % 2
    )
    for options in ((table, "--image-size", "8x8x4"), (tmp_path / "a.npz",)):
        with pytest.raises(InputError, match="--fourth-channel alpha or --fourth-channel data"):
            invoke_command("fit", "-o", tmp_path / "model", "--dataset", *options)


def test_a_stored_model_keeps_alpha_and_its_configuration_has_no_new_key(tmp_path, table):
    spec = ModelSpec(TASKS[:1], input_shape=SHAPE)
    assert b"fourth" not in encode_toml(FleetSettings(fleet_id="a", model=spec))
    assert b"fourth" not in msgspec.json.encode(spec)
    assert (read_dataset_for_model(table, spec).inputs[0] == PIXELS["alpha"]).all()


def test_a_model_or_an_archive_with_the_other_meaning_is_refused(tmp_path):
    spec = ModelSpec(TASKS, input_shape=SHAPE)
    content = write_model(tmp_path / "model", fourth_channel="data").read_bytes()
    with pytest.raises(InputError, match="fourth channel is data, expected alpha"):
        load_model(spec).deserialize(content)
    images = np.zeros((2, *SHAPE), np.uint8)
    np.savez(tmp_path / "a.npz", images=images, labels_door=[0, 1], fourth_channel="data")
    with pytest.raises(InputError, match="fourth_channel = 'data', expected 'alpha'"):
        read_dataset_for_model(tmp_path / "a.npz", spec)


@pytest.mark.parametrize("image_format", ["JPEG", "PNG"])
def test_an_image_that_lacks_the_data_channel_is_refused(image_format):
    Image.new("RGB", (8, 8)).save(file := io.BytesIO(), image_format)
    images = EncodedImages(SHAPE, "data")
    images.add_file(file.getvalue())
    with pytest.raises(InputError, match="expected RGBA"):
        images.decode_rows()


def test_fit_changes_only_the_tasks_that_the_option_names(tmp_path, table):
    """The column `seat` has labels, and a class that the model lacks."""
    old_file, new_file, gate_file = (
        write_model(tmp_path / "old"),
        tmp_path / "new",
        tmp_path / "a.npz",
    )
    invoke_command(
        *("fit", "--weights", old_file, "--dataset", table, "--task", "Door", "--refit-heads"),
        *("--force", "-o", new_file, "--validation-output", gate_file),
    )
    assert decode_description(new_file.read_bytes()).tasks == TASKS
    old, new = (decode_tensors(path.read_bytes())[HEAD_WEIGHT] for path in (old_file, new_file))
    assert (old != new).any(axis=0).tolist() == [True, True, False, False]
    assert len(read_dataset(gate_file)[1].get_labelled_rows(1)) > 0
