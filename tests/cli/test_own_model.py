"""Image files, a checkpoint and a PyTorch module, through `up` to answers for a JPEG file."""

import io
import random
from pathlib import Path

import numpy as np
import pytest
import safetensors.numpy
import tritonclient.http as triton
from PIL import Image

import mirabel
from mirabel.cluster.layout import FleetLayout
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.model_files import decode_description
from tests.support.commands import start_up_command

pytestmark = [pytest.mark.cluster, pytest.mark.untimed]

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "fashion_mnist"
FACTORY = "convnet:create_backbone"


def draw_bars(bar_count, has_stripe):
    pixels = np.zeros((112, 112), np.uint8)
    pixels[:80, : 20 * bar_count] = 200
    pixels[96:] = 255 * has_stripe
    content = io.BytesIO()
    Image.fromarray(pixels).save(content, "JPEG")
    return content.getvalue()


def test_a_box_answers_three_kinds_of_task_in_int8(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    monkeypatch.chdir(EXAMPLE_DIRECTORY)
    generator, lines = random.Random(0), ["file,Floor,Bars,Parts"]
    for index in range(100):
        bar_count, has_stripe = generator.randrange(5), generator.random() < 0.5
        (tmp_path / f"{index}.jpg").write_bytes(draw_bars(bar_count, has_stripe))
        parts = ";".join(["bar"] * (bar_count > 0) + ["stripe"] * has_stripe)
        lines.append(f"{index}.jpg,{'lit' if has_stripe else 'dark'},{bar_count},{parts}")
    (tmp_path / "labels.csv").write_text("\n".join(lines))
    base = mirabel.load_model(mirabel.ModelSpec((mirabel.TaskSpec("unused", 2),), FACTORY))
    safetensors.numpy.save_file(base.backbone.initialize_weights(3), tmp_path / "backbone.st")
    options = [
        *("--boxes", 1, "--coordinators", 1, "--device", "native", "--deadline-ms", 5000),
        *("--dataset", tmp_path / "labels.csv", "--image-size", "28x28x1", "--task", "floor"),
        *("--task", "bars=count", "--task", "parts=multi-label", "--precision", "int8"),
        *("--model", FACTORY, "--weights", tmp_path / "backbone.st"),
    ]
    layout, jpeg = FleetLayout(tmp_path / "fleet"), draw_bars(3, True)
    with start_up_command(layout.directory, *options):
        image = triton.InferInput("encoded_image", [1], "BYTES")
        image.set_data_from_numpy(np.array([jpeg], object))
        address = layout.read_nodes().boxes[0].url.removeprefix("http://")
        with triton.InferenceServerClient(address) as client:
            result = client.infer("_all", [image])

    answers = [result.as_numpy(f"{task}.label").tolist() for task in ("floor", "bars", "parts")]
    assert answers == [[1], [3], [[True, True]]]
    assert result.get_response()["parameters"]["precision"] == "int8"
    content = (
        layout.get_config_file("coordinator-0").with_name("version-1.safetensors").read_bytes()
    )
    model = base.replace_tasks(decode_description(content).tasks)
    expected = model.prepare(model.deserialize(content)).predict_all(
        decode_image(jpeg, (28, 28))[None]
    )
    np.testing.assert_allclose(result.as_numpy("bars.estimate"), expected[:, 1, 0], atol=1e-4)
