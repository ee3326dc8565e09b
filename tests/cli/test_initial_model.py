import socket

import numpy as np
import pytest
import safetensors.numpy
from cryptography import x509

from mirabel.box.config import BoxConfig
from mirabel.cluster.layout import FleetLayout
from mirabel.common import progress
from mirabel.common.errors import InputError
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.coordinator.transport.listener import open_sockets
from mirabel.learning.datasets.datasets import read_dataset
from mirabel.learning.fitting import initial_model, initial_training
from mirabel.learning.fitting.initial_training import train_initial_model
from mirabel.learning.model.model import HEAD_WEIGHT, load_model
from mirabel.learning.model.model_files import encode_model
from tests.support.commands import invoke_command
from tests.support.learning import SMALL_SPEC, create_data, load_small_model

DATA = create_data(600, seed=0)


@pytest.fixture
def dataset_file(tmp_path):
    labels = {
        f"labels_{name}": DATA.labels[index] for index, name in enumerate(SMALL_SPEC.task_names)
    }
    np.savez(tmp_path / "data.npz", images=DATA.inputs, **labels)
    return tmp_path / "data.npz"


def initialize_fleet(tmp_path, *options, address="127.0.0.1"):
    """Return the output and the coordinator's configuration."""
    directory = tmp_path / "fleet"
    arguments = ("--output-dir", directory, "--coordinator", address, "--model", SMALL_SPEC.factory)
    output = invoke_command("init", *arguments, *options)
    config_file = FleetLayout(directory).get_config_file("coordinator-0")
    return output, read_toml(config_file, CoordinatorConfig)


@pytest.fixture
def model_file(tmp_path):
    model = load_small_model()
    weights = train_initial_model(model, create_data(600, seed=2), seed=5, step_count_max=0)
    (tmp_path / "model.safetensors").write_bytes(model.serialize_version(weights))
    return tmp_path / "model.safetensors"


@pytest.mark.parametrize("has_validation", [False, True])
def test_version_1_trains_on_every_row_but_the_gates(
    tmp_path, dataset_file, monkeypatch, has_validation
):
    trained = []

    def record_training(model, data, seed, step_count):
        trained.extend(row.tobytes() for row in data.inputs)
        return train_initial_model(model, data, seed, 0)

    monkeypatch.setattr(initial_model, "train_initial_model", record_training)
    options = ("--validation", dataset_file) if has_validation else ()
    output, config = initialize_fleet(tmp_path, "--dataset", dataset_file, *options)
    held_out = [row.tobytes() for row in read_dataset(config.validation_file)[1].inputs]
    assert len(trained) == (600 if has_validation else 540)
    assert {*trained, *held_out} == {row.tobytes() for row in DATA.inputs}
    assert "600 rows of UINT8 [6, 8]" in output
    assert "Capacity: up to" in output
    assert "second (classification, 600 labels): 0: " in output


def test_a_model_file_becomes_version_1_unchanged(tmp_path, dataset_file, model_file):
    _, config = initialize_fleet(tmp_path, "--weights", model_file, "--dataset", dataset_file)
    assert config.initial_model_file.read_bytes() == model_file.read_bytes()
    assert len(read_dataset(config.validation_file)[1]) == 600


def test_a_policy_takes_overrides_and_weights_need_no_dataset(tmp_path, model_file):
    options = ("--weights", model_file, "--image-size", "8x6x1")
    output, config = initialize_fleet(tmp_path, *options, "--policy", "dpp,training.batch_size=8")
    assert (config.fleet.policy, config.fleet.model) == ("dpp", SMALL_SPEC)
    assert config.fleet.policy_overrides == {"training.batch_size": 8}
    assert config.validation_file is None
    assert "no data for the gate" in output


def test_heads_are_fitted_on_another_programs_checkpoint(tmp_path, dataset_file):
    tensors = load_small_model().backbone.initialize_weights(7)
    checkpoint = {f"module.{name}": tensor.astype(np.float16) for name, tensor in tensors.items()}
    path = tmp_path / "pretrained.safetensors"
    safetensors.numpy.save_file(checkpoint | {"fc.bias": np.zeros(9)}, path)
    output, config = initialize_fleet(tmp_path, "--weights", path, "--dataset", dataset_file)
    assert "not used: 'fc.bias'" in output
    model = load_model(config.fleet.model)
    weights = model.deserialize(config.initial_model_file.read_bytes())
    for name, tensor in tensors.items():
        np.testing.assert_array_equal(weights[name], tensor.astype(np.float16))
    test_data = create_data(500, seed=1)
    answers = model.prepare(weights).predict_all(test_data.inputs).argmax(axis=2)
    assert (test_data.labels == answers.T).mean(axis=1).min() > 0.85


def test_fit_appends_a_task_and_a_class_and_keeps_the_other_heads(tmp_path, model_file):
    dataset_file, output_file = tmp_path / "more.npz", tmp_path / "next.safetensors"
    counts = 5 + 10 * DATA.labels[1]
    with_new_class = np.where(DATA.labels[2] == 0, 2, DATA.labels[1])
    np.savez(dataset_file, images=DATA.inputs, counts_people=counts, labels_second=with_new_class)
    options = ("--weights", model_file, "--dataset", dataset_file, "--model", SMALL_SPEC.factory)
    options += ("--image-size", "8x6x1")  # `model_file` does not state its input
    assert "Fitting heads for second, people" in invoke_command("fit", *options, "-o", output_file)
    base, content = load_small_model(), output_file.read_bytes()
    model = base.read_architecture(content)
    assert model.class_counts == (4, 3, 3, 1)
    old, new = base.deserialize(model_file.read_bytes()), model.deserialize(content)
    for index in (0, 2):
        expected = old[HEAD_WEIGHT][:, base.head_slices[index]]
        np.testing.assert_array_equal(new[HEAD_WEIGHT][:, model.head_slices[index]], expected)
    estimates = model.prepare(new).predict_all(DATA.inputs)[:, 3, 0]
    assert np.abs(estimates - counts).mean() < 2.5


def fit_labels(tmp_path, *options, **labels):
    np.savez(tmp_path / "new.npz", images=DATA.inputs, **labels)
    files = ("--dataset", tmp_path / "new.npz", "-o", tmp_path / "next.safetensors")
    return invoke_command("fit", *files, "--model", SMALL_SPEC.factory, *options)


@pytest.mark.parametrize(
    ("labels", "options", "message"),
    [
        (np.where(DATA.labels[0] < 2, 0, 4), (), r"no training row for 1, 2, 3\b"),
        (DATA.labels[0], (), "adds no task or class"),
        (np.ones(600), ("--refit-heads",), "every label of first is the same"),
        (DATA.labels[0][::-1], ("--refit-heads",), "first is near chance"),
    ],
)
def test_fit_needs_force_to_forget_classes_or_learn_nothing(
    tmp_path, model_file, labels, options, message
):
    options += ("--image-size", "8x6x1")  # `model_file` does not state its input
    with pytest.raises(InputError, match=message):
        fit_labels(tmp_path, "--weights", model_file, *options, labels_first=labels)
    assert not (tmp_path / "next.safetensors").exists()
    fit_labels(tmp_path, "--weights", model_file, *options, "--force", labels_first=labels)
    assert (tmp_path / "next.safetensors").exists()


def test_fit_needs_force_to_forget_a_class_of_a_multi_label_task(tmp_path):
    masks = np.stack([DATA.labels[1] == 0, DATA.labels[1] == 1, DATA.labels[0] < 2], axis=1)
    fit_labels(tmp_path, "--force", "--training-steps", 1, multilabels_objects=masks)
    options = ("--weights", tmp_path / "next.safetensors", "--refit-heads")
    with pytest.raises(InputError, match=r"no training row for 2\b"):
        fit_labels(tmp_path, *options, multilabels_objects=masks & [True, True, False])


def test_fit_describes_a_plain_file_that_has_heads(tmp_path, dataset_file, model_file):
    plain_file, output_file = tmp_path / "plain.safetensors", tmp_path / "next.safetensors"
    safetensors.numpy.save_file(safetensors.numpy.load_file(model_file), plain_file)
    options = ("--weights", plain_file, "--dataset", dataset_file, "--model", SMALL_SPEC.factory)
    invoke_command("fit", *options, "-o", output_file)
    weights = safetensors.numpy.load_file(model_file)
    assert output_file.read_bytes() == encode_model(SMALL_SPEC, weights, states_input=True)


def test_refitted_head_is_compared_with_the_old_one(tmp_path, dataset_file, model_file):
    options = ("--weights", model_file, "--refit-heads", "--validation", dataset_file)
    assert "% (was " in fit_labels(tmp_path, *options, labels_first=DATA.labels[0])
    assert (tmp_path / "next.safetensors").read_bytes() != model_file.read_bytes()
    with pytest.raises(InputError, match="first is worse than in the model that it replaces"):
        fit_labels(tmp_path, *options, labels_first=np.array([1, 0, 2, 3])[DATA.labels[0]])


@pytest.mark.parametrize("row_count", [600, 100, 0], ids=["gate", "small_gate", "demonstration"])
def test_version_1_near_chance_needs_force(tmp_path, row_count):
    path = tmp_path / "data.npz"
    np.savez(path, images=DATA.inputs[:row_count], labels_first=DATA.labels[0][:row_count])
    options = ("--training-steps", 1, *(("--dataset", path) if row_count else ()))
    with pytest.raises(InputError, match=r"near chance.*--force"):
        initialize_fleet(tmp_path, *options)
    initialize_fleet(tmp_path, *options, "--force")


def test_training_restarts_at_a_lower_rate_if_it_stays_at_chance(tmp_path, monkeypatch):
    monkeypatch.setattr(initial_training, "_LEARNING_RATES", (3.0, 0.003))
    assert "training again" in fit_labels(tmp_path, labels_first=DATA.labels[0])


@pytest.mark.parametrize(
    ("change_content", "message"),
    [
        (lambda content: content[:-4], "truncated or damaged"),
        (lambda content: b"PK\x03\x04" + content, "a pickled file is not read"),
        (lambda content: b"", "no safetensors header"),
        (lambda content: content[:-4] + b"\xff" * 4, "NaN or infinity"),
        (lambda content: content.replace(b"layers.0", b"blocks.0"), "is missing, but .* --model"),
        (lambda content: content.replace(b'format\\":1', b'format\\":9'), "not of model format"),
    ],
)
def test_bad_weights_are_refused(tmp_path, dataset_file, model_file, change_content, message):
    model_file.write_bytes(change_content(model_file.read_bytes()))
    with pytest.raises(InputError, match=message):
        initialize_fleet(tmp_path, "--weights", model_file, "--dataset", dataset_file)
    assert not (tmp_path / "fleet").exists()


async def test_a_coordinator_with_a_name_listens_on_both_address_families(
    tmp_path, dataset_file, model_file
):
    options = ("--weights", model_file, "--dataset", dataset_file)
    _, config = initialize_fleet(tmp_path, *options, address="c0.example.net")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    with open_sockets(config.host, port):
        for address in ("127.0.0.1", "::1"):
            with socket.create_connection((address, port), timeout=5) as connection:
                assert connection.getpeername()[0] == address


@pytest.mark.parametrize(("box_count", "is_shared"), [(0, False), (2, True), (3, False)])
def test_only_one_or_two_boxes_share_small_steps(
    tmp_path, dataset_file, model_file, box_count, is_shared
):
    options = ("--weights", model_file, "--dataset", dataset_file, "--boxes", box_count)
    output, config = initialize_fleet(tmp_path, *options)
    assert bool(config.start_with_small_steps) == is_shared
    assert ("shares_small_steps is on" in output) == is_shared


def test_public_name_is_in_every_certificate_and_box(tmp_path, dataset_file, model_file):
    options = ("--weights", model_file, "--dataset", dataset_file, "--boxes", 1)
    options += ("--public-name", "Fleet.example.net:443", "--gateway", "g0.example.net")
    _, config = initialize_fleet(tmp_path, *options)
    invoke_command("add-gateway", "g1.example.net", "--data-dir", tmp_path / "fleet")
    paths = list(tmp_path.glob("fleet/nodes/*/certificate.pem"))
    assert (len(paths), config.initial_box_count) == (3, 1)
    for path in paths:
        extensions = x509.load_pem_x509_certificate(path.read_bytes()).extensions
        names = extensions.get_extension_for_class(x509.SubjectAlternativeName).value
        assert x509.DNSName("fleet.example.net") in names
    box = read_toml(tmp_path / "fleet/nodes/box-0000/config.toml", BoxConfig)
    assert box.coordinator_urls == ("https://fleet.example.net:443",)


def test_a_coordinators_id_cannot_be_enrolled(tmp_path, dataset_file, model_file):
    initialize_fleet(tmp_path, "--weights", model_file, "--dataset", dataset_file)
    with pytest.raises(InputError, match="reserved for a coordinator"):
        invoke_command("enroll", "coordinator-0", "--data-dir", tmp_path / "fleet")


def test_redirected_progress_is_whole_lines(capsys, monkeypatch):
    monkeypatch.setattr(progress, "_LOG_INTERVAL_S", 0)
    assert list(progress.track_progress("Reading", "ab")) == ["a", "b"]
    lines = capsys.readouterr().err.splitlines()
    assert [line[:15] for line in lines] == ["Reading: 1 of 2", *["Reading: 2 of 2"] * 2]


def test_refitting_classes_that_are_numbered_from_1_needs_no_force(tmp_path):
    labels = 1 + np.arange(300) % 2
    inputs, dataset, model_file = np.eye(3)[labels], tmp_path / "data.npz", tmp_path / "model"

    def fit_columns(*options, **columns):
        np.savez(dataset, inputs=inputs, **columns)
        invoke_command("fit", "--dataset", dataset, "-o", model_file, *options)

    fit_columns("--training-steps", 50, labels_level=labels)
    options = ("--weights", model_file, "--refit-heads")
    fit_columns(*options, labels_level=labels)
    fit_columns(*options, labels_other=labels - 1)  # keeps the head of `level`
    fit_columns(*options, "--seed", 2, labels_level=labels)
    fit_columns(*options, "--force", labels_level=2 * (labels - 1))  # class 0 now has rows
    with pytest.raises(InputError, match=r"no training row for 0\b"):
        fit_columns(*options, labels_level=labels)


def test_absolute_dns_name_is_stored_without_its_final_dot(tmp_path, dataset_file, monkeypatch):
    monkeypatch.setattr(
        initial_model,
        "train_initial_model",
        lambda model, data, seed, step_count: train_initial_model(model, data, seed, 0),
    )
    _, config = initialize_fleet(tmp_path, "--dataset", dataset_file, address="c0.test.:7000")
    assert config.address.url == "https://c0.test:7000"
