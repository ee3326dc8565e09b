"""Put timm architectures with random non-zero weights through `fit`, a real box and a round.

The box's probabilities, before and after the round, are compared with those of a new timm module
that has loaded the exported version. It needs `pip install timm`, and downloads nothing.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

os.environ.setdefault("OMP_NUM_THREADS", "1")

import numpy as np
import safetensors.torch
import timm
import torch
import tritonclient.http as triton
from torch import nn

import mirabel
from mirabel.cluster.layout import FleetLayout

SIDE = 64
CLASS_COUNT = 3
# Each architecture's keyword arguments for `timm.create_model`.
ARCHITECTURES = {
    "levit_128s": {"img_size": SIDE},
    "tiny_vit_5m_224": {},
    "efficientvit_m0": {"img_size": SIDE},
    "efficientformerv2_s0": {"img_size": SIDE},
    "resnet18": {},
    "mobilenetv3_small_100": {},
    "efficientnet_b0": {},
    "regnety_002": {},
    "ghostnet_050": {},
    "convnext_atto": {},
    "vit_tiny_patch16_224": {"img_size": SIDE},
    "xcit_nano_12_p16_224": {"img_size": SIDE},
    "mobilevit_xxs": {},
    "edgenext_xx_small": {},
    "repvit_m0_9": {},
}
ROUND_TIMEOUT_S = 120


class Wrapper(nn.Module):
    def __init__(self, name):
        super().__init__()
        self.register_buffer("mean", torch.tensor([0.485, 0.456, 0.406]))
        self.net = timm.create_model(name, num_classes=0, **ARCHITECTURES[name])

    def forward(self, images):
        return self.net((4 * (images - self.mean)).permute(0, 3, 1, 2))


def create_backbone(spec):
    return mirabel.TorchBackbone(lambda: Wrapper(os.environ["ARCHITECTURE"]), spec)


def draw_frames(row_count, seed):
    """The label is the strongest colour channel."""
    generator = np.random.default_rng(seed)
    labels = generator.integers(CLASS_COUNT, size=row_count)
    blocks = generator.integers(120, size=(row_count, 8, 8, 3))
    frames = blocks.repeat(SIDE // 8, 1).repeat(SIDE // 8, 2)
    frames += (
        generator.integers(60, size=frames.shape) + 70 * np.eye(3, dtype=int)[labels, None, None]
    )
    return frames.astype(np.uint8), labels


def write_random_checkpoint(name, path):
    """Write the bare network, as timm publishes it, with no tensor left at zero."""
    torch.manual_seed(1)
    module = Wrapper(name)
    with torch.no_grad():
        for tensor in module.parameters():
            tensor += 0.1 * (tensor.std().nan_to_num() or 1) * torch.randn_like(tensor)
        for seed in range(40):  # fits the running statistics to these weights
            module(torch.from_numpy(draw_frames(8, seed)[0]) / 255)
    safetensors.torch.save_model(module.net, path)


def compute_expected_probabilities(name, path, frames):
    tensors, module = safetensors.torch.load_file(path), Wrapper(name)
    module.load_state_dict({key: tensors[key] for key in module.state_dict()})
    with torch.no_grad():
        features = module.eval()(torch.from_numpy(frames) / 255)
    return (features @ tensors["heads.weight"] + tensors["heads.bias"]).softmax(1).numpy()


def run_command(*arguments):
    command = [sys.executable, "-m", "mirabel", *map(str, arguments)]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


@contextlib.contextmanager
def start_fleet(directory, *options):
    command = [sys.executable, "-m", "mirabel", "up", "--data-dir", directory, *options]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL, "text": True}
    with subprocess.Popen(list(map(str, command)), **pipes) as process:
        try:
            if not process.stdout.readline().startswith("Ready"):
                raise RuntimeError(f"the fleet in {directory} did not start")
            yield FleetLayout(directory).read_nodes().boxes[0].url
        finally:
            process.terminate()


def send_frames(url, frames, request_id=""):
    tensor = triton.InferInput("image", list(frames.shape), "UINT8")
    tensor.set_data_from_numpy(frames)
    with triton.InferenceServerClient(url.removeprefix("http://")) as client:
        return client.infer("colour", [tensor], request_id=request_id)


def compare_answers(name, url, directory):
    """Return the version and precision that answer, and their largest error in probability."""
    frames, _ = draw_frames(8, 100)
    frames[4:] = (frames[4:] / 2 + frames[:4] / 2).astype(np.uint8)  # between two classes
    result, path = send_frames(url, frames), directory / "exported.safetensors"
    version, parameters = (result.get_response()[key] for key in ("model_version", "parameters"))
    path.unlink(missing_ok=True)
    options = ("--variant", parameters["model_variant"], "--data-dir", directory / "fleet")
    run_command("export", version, *options, "-o", path)
    expected = compute_expected_probabilities(name, path, frames)
    error = np.abs(result.as_numpy("probabilities") - expected).max()
    return f"version {version} in {parameters.get('precision', 'fp32')} is within {error:.0e}"


def send_labels_until_commit(url):
    deadline_s, index = time.monotonic() + ROUND_TIMEOUT_S, 0
    while time.monotonic() < deadline_s:
        index += 1
        frames, labels = draw_frames(1, 1000 + index)
        reply = send_frames(url, frames, str(index)).get_response()
        if reply["model_version"] != "1":
            return
        token = reply["parameters"]["label_token"]
        entry = {"token": token, "task": "colour", "label": int(labels[0])}
        urllib.request.urlopen(f"{url}/v1/labels", json.dumps({"labels": [entry]}).encode()).close()
        time.sleep(0.1)
    raise RuntimeError(f"no version was committed in {ROUND_TIMEOUT_S} s")


def check_architecture(name, precision, directory):
    os.environ["ARCHITECTURE"] = name
    checkpoint, dataset, fitted = (directory / file for file in ("timm.st", "data.npz", "fit.st"))
    write_random_checkpoint(name, checkpoint)
    for path, seed in ((dataset, 50), (directory / "gate.npz", 51)):
        frames, labels = draw_frames(300, seed)
        np.savez(path, images=frames, labels_colour=labels)
    options = ("--model", "architectures:create_backbone", "--validation", directory / "gate.npz")
    output = run_command(
        *("fit", *options, "--weights", checkpoint, "--dataset", dataset, "-o", fitted),
        *("--precision", precision),
    )
    print(
        name,
        *(line for line in output.splitlines() if "served" in line or " layers" in line),
        sep="\n  ",
    )
    with start_fleet(
        *(directory / "fleet", *options, "--weights", fitted, "--boxes", 1, "--coordinators", 1),
        *("--device", "native", "--deadline-ms", 10_000, "--round-period", 12),
    ) as url:
        print(f"  {compare_answers(name, url, directory)}")
        send_labels_until_commit(url)
        print(f"  {compare_answers(name, url, directory)}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(ARCHITECTURES))
    parser.add_argument("--precision", default="fp32")
    arguments, failure_count = parser.parse_args(), 0
    os.chdir(Path(__file__).parent)  # the commands import this file as the model's factory
    for name in arguments.names:
        with tempfile.TemporaryDirectory() as directory:
            try:
                check_architecture(name, arguments.precision, Path(directory))
            except (RuntimeError, subprocess.CalledProcessError) as error:
                failure_count += 1
                print(f"{name} FAILED: {getattr(error, 'stderr', error)}", flush=True)
    sys.exit(failure_count)


if __name__ == "__main__":
    main()
