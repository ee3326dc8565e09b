"""The main job on real processes: six of eight boxes surge into a drift, under one system.

    python -m benchmarks.photographs.run SYSTEM --dataset photographs.npz \\
        --weights v1.safetensors --drift snow --output-dir results/snow

SYSTEM is mirabel, mosec-fp32 or mosec-int8. Each surging box gets a core. With ten cores or more
so does each quiet box; otherwise they share the rest with the coordinators and the load.
"""

import argparse
import json
import os
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.photographs import fleets
from benchmarks.photographs.blind_drifts import BLIND_FRAME_DRIFTS
from benchmarks.photographs.further_drifts import FURTHER_DRIFTS
from benchmarks.photographs.ordinary_settings import TUNINGS, Tuning
from benchmarks.photographs.results import summarize_history
from mirabel.common.toml_files import encode_toml
from mirabel.harness.data.frame_files import encode_jpeg
from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS
from mirabel.harness.data.pools import load_pools
from mirabel.harness.data.sources import Part, draw_part, open_source
from mirabel.harness.events import Drift, Surge
from mirabel.harness.scenario import Scenario, load_scenario
from mirabel.learning.datasets.datasets import write_dataset
from mirabel.learning.datasets.images import decode_image
from mirabel.learning.model.spec import ModelSpec

GATE_ROW_COUNT = 1000
LOAD_START_S = 12
SHARED_CORE_COUNT_MIN = 2


@dataclass(frozen=True)
class Setup:
    scenario: Scenario
    spec: ModelSpec
    directory: Path
    weights_file: Path
    gate_file: Path
    port: int
    all_cores: list[int]
    box_cores: list[list[int]]
    shared_cores: list[int]


def create_scenario(arguments):
    scenario = load_scenario(
        arguments.scenario, arguments.seed, arguments.boxes, arguments.dataset, arguments.model
    )
    changes = {Surge: {"rate_per_s": arguments.rate}, Drift: {"name": arguments.drift}}
    events = [
        msgspec.structs.replace(e, **{k: v for k, v in changes[type(e)].items() if v is not None})
        for e in scenario.events
    ]
    traffic = msgspec.structs.replace(scenario.traffic, jpeg_size=arguments.jpeg_size)
    if arguments.label_fraction is not None:
        traffic = msgspec.structs.replace(traffic, label_fraction=arguments.label_fraction)
    duration_s = arguments.duration or scenario.duration_s
    return msgspec.structs.replace(
        scenario, events=tuple(events), traffic=traffic, duration_s=duration_s
    )


def assign_cores(scenario, cores, box_core_count):
    """Return each box's cores, and those of everything else."""
    count = scenario.box_count
    if box_core_count > 1:
        starts = range(0, count * box_core_count, box_core_count)
        return [cores[start : start + box_core_count] for start in starts], cores[starts.stop :]
    if len(cores) < count + SHARED_CORE_COUNT_MIN:
        count = scenario.select_events(Drift)[0].select_boxes(scenario.box_count).stop
    if len(cores) <= count:
        raise SystemExit(f"{count} boxes need a core each and the rest one more; got {cores}")
    shared = cores[count:]
    quiet = [[shared[index % len(shared)]] for index in range(scenario.box_count - count)]
    return [[core] for core in cores[:count]] + quiet, shared


def prepare_setup(arguments):
    scenario, directory = create_scenario(arguments), arguments.output_dir.absolute()
    directory.mkdir(parents=True)
    (directory / "scenario.toml").write_bytes(encode_toml(scenario))
    spec, gate_file = load_pools(scenario).spec, directory / "gate.npz"
    source = open_source(scenario.data, scenario.seed)
    gate = draw_part(source, Part.VALIDATION, GATE_ROW_COUNT)
    for pixels in gate.inputs if arguments.jpeg_size else ():
        pixels[:] = decode_image(encode_jpeg(pixels, arguments.jpeg_size), pixels.shape)
    write_dataset(gate_file, spec, gate)
    cores = sorted(os.sched_getaffinity(0))
    files = (directory, arguments.weights.absolute(), gate_file)
    assigned_cores = assign_cores(scenario, cores, arguments.cores_per_box)
    return Setup(scenario, spec, *files, arguments.port, cores, *assigned_cores)


def measure_runtime_rates(setup):
    """Return the frames per second of the runtime alone, with every surging box's core busy."""
    boxes = setup.scenario.select_events(Drift)[0].select_boxes(setup.scenario.box_count)
    cores = [setup.box_cores[index][0] for index in boxes]
    arguments = (setup.spec.factory, setup.weights_file, setup.gate_file, *cores)
    with fleets.Processes(setup.directory / "logs") as processes:
        processes.run_module("rates", setup.all_cores, f"{__package__}.runtime_rates", *arguments)
    return json.loads((processes.log_directory / "rates.log").read_text().splitlines()[-1])


def play_scenario(setup, fleet):
    directory = setup.directory
    with fleet as (urls, start_rounds), fleets.Processes(directory / "logs") as processes:
        (directory / "urls.txt").write_text("\n".join(urls))
        start_time = time.time() + LOAD_START_S
        options = start_rounds(start_time)
        processes.run_module(
            *("load", setup.shared_cores, "mirabel", "load", directory / "scenario.toml"),
            *("--box-urls", directory / "urls.txt", "--start-time", start_time),
            *("--output-dir", directory / "part", *options),
        )
    setup.gate_file.unlink()


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("system", choices=["mirabel", *TUNINGS])
    for name in ("--dataset", "--weights", "--output-dir"):
        parser.add_argument(name, type=Path, required=True)
    parser.add_argument("--model", default="resnet18:create_backbone")
    parser.add_argument("--scenario", default="photographs")
    parser.add_argument("--drift", help="replaces the name of the scenario's drift")
    parser.add_argument("--rate", type=float, help="replaces the surge's frames per second")
    parser.add_argument("--label-fraction", type=float, help="replaces the scenario's; may be 0")
    parser.add_argument("--duration", type=float, help="seconds")
    parser.add_argument("--seed", type=int)
    parser.add_argument("--boxes", type=int)
    parser.add_argument("--jpeg", dest="jpeg_size", action="store_const", const=(320, 180))
    parser.add_argument("--720p", dest="jpeg_size", action="store_const", const=(1280, 720))
    parser.add_argument("--cores-per-box", type=int, default=1)
    parser.add_argument("--port", type=int, default=8400, help="coordinators use nine from here")
    parser.add_argument("--checkout", type=Path, default=fleets.CHECKOUT, help="another release")
    parser.add_argument("--init-option", action="append", default=[], help="for `mirabel init`")
    parser.add_argument("--tuning", type=json.loads, default={}, help="of the ordinary stack, JSON")
    return parser.parse_args()


def main():
    arguments = parse_arguments()
    # The load generator does not know these, but reads the frames that this process caches.
    PHOTOGRAPH_DRIFTS.update(FURTHER_DRIFTS | BLIND_FRAME_DRIFTS)
    setup = prepare_setup(arguments)
    if arguments.system == "mirabel":
        fleet = fleets.run_mirabel(setup, arguments.checkout.absolute(), arguments.init_option)
    else:
        values = msgspec.structs.asdict(TUNINGS[arguments.system]) | arguments.tuning
        fleet = fleets.run_ordinary_stack(setup, msgspec.convert(values, Tuning))
    runtime_rates = measure_runtime_rates(setup)
    play_scenario(setup, fleet)
    summary = json.dumps(summarize_history(setup.directory) | {"runtime_rates": runtime_rates})
    (setup.directory / "figures.json").write_text(summary)
    print(summary)


if __name__ == "__main__":
    main()
