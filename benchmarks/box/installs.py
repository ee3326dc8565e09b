"""The CPU time that a box's four processes take for a new version.

    taskset -c 0-1 python benchmarks/box/installs.py [--boxes 8] [--floor] [--widths 2048 2048]

Real boxes follow a stand-in for a gateway, which pushes three kinds of round in turn: one whose
version changes the box's model, one whose version changes only a variant that the box does not use,
and one with no new version. An install is the excess over the last kind. Each figure covers the
time from the push until the box is idle again. It also runs with release 0.5.0.
"""

import argparse
import asyncio
import multiprocessing
import os
import sys
import tempfile
import time
from pathlib import Path

os.environ.update(OPENBLAS_NUM_THREADS="1", OMP_NUM_THREADS="1")

import msgspec
import numpy as np
from aiohttp import web

from mirabel.box.config import BoxConfig, DeviceSettings
from mirabel.box.storage.swap_log import read_periods
from mirabel.box.supervisor import run_box
from mirabel.common.files import compute_digest
from mirabel.common.logs import configure_logging
from mirabel.learning.exchange.deltas import apply_delta, encode_delta
from mirabel.learning.exchange.variants import ModelPointer, VariantPointer
from mirabel.learning.model.model import load_model
from mirabel.learning.model.spec import ModelSpec, TaskSpec
from mirabel.learning.reference import Perceptron
from mirabel.learning.variants.signatures import (
    create_input_reference,
    describe_frames,
    encode_signature,
)
from mirabel.scheduling.demand import TaskGuidance
from mirabel.security.credentials import Identity, generate_secret, issue_credential
from mirabel.wire.boxes import Directive, Report
from mirabel.wire.fleet import FleetSettings
from mirabel.wire.stream import CHUNK_BYTES, STREAMED_FILE_BYTES_MAX, Frame

PROCESS_NAMES = ("supervisor", "server", "agent", "trainer")
KINDS = ("changed", "unchanged", "no version")
ROUND_PERIOD_S = 120.0
DELTA_BITS = 1.5
FIRST_PORT = 19_000


def create_backbone(spec):
    return Perceptron(spec, tuple(map(int, os.environ["INSTALL_WIDTHS"].split())))


class Gateway:
    def __init__(self, model):
        self.model, self.generator = model, np.random.default_rng(0)
        shape = (512, *model.spec.input_shape)
        frames = self.generator.integers(0, 256, shape, np.uint8)
        content = model.serialize_version(model.initialize_weights(0))
        self.files = {f"/v1/models/{compute_digest(content)}": content}
        signature = encode_signature(describe_frames(frames // 4).statistics.mean(axis=0))
        self.pointer = ModelPointer(
            1,
            compute_digest(content),
            variants=(VariantPointer(1, 1, "0" * 64, task_indices=(0,), signature=signature),),
            error_rates=(0.1,) * model.task_count,
            input_reference=create_input_reference(frames),
        )
        self.round, self.end_s = 1, time.monotonic() + ROUND_PERIOD_S
        self.signed_versions = {}  # by stream

    def start_round(self, kind):
        replace, pointer = msgspec.structs.replace, self.pointer
        if kind == "changed":
            step = self.generator.standard_normal(self.model.parameter_count, np.float32) / 1000
            delta = encode_delta(self.model, step, DELTA_BITS)
            content = apply_delta(self.model, self.files[f"/v1/models/{pointer.digest}"], delta)
            digest = compute_digest(content)
            self.files = {f"/v1/models/{digest}": content, f"/v1/deltas/{digest}": delta}
            pointer = replace(pointer, digest=digest, delta_base_digest=pointer.digest)
        if kind != "no version":
            variant = replace(pointer.variants[0], digest=self.generator.bytes(32).hex())
            self.pointer = replace(pointer, version=pointer.version + 1, variants=(variant,))
        self.round, self.end_s = self.round + 1, time.monotonic() + ROUND_PERIOD_S

    def encode_directive(self, signed_version):
        task_count, pointer = self.model.task_count, self.pointer
        directive = Directive(
            round=self.round,
            remaining_s=self.end_s - time.monotonic(),
            upload_lead_s=0.0,
            frozen=False,
            model=msgspec.structs.replace(pointer, input_reference=b""),
            guidance=TaskGuidance((1 / task_count,) * task_count, (1.0,) * task_count),
            signature="0" * 32 if signed_version < pointer.version else None,
        )
        return msgspec.msgpack.encode(directive)

    async def send_directive(self, stream, kind):
        content = self.encode_directive(self.signed_versions.get(stream, 0))
        self.signed_versions[stream] = self.pointer.version
        await stream.send_bytes(kind.value + content)

    async def handle_request(self, request):
        if request.path == "/v1/stream":
            return await self.serve_stream(request)
        if request.path == "/v1/reports":
            report = msgspec.msgpack.decode(await request.read(), type=Report)
            return web.Response(body=self.encode_directive(report.witness_version or 0))
        if request.path == "/v1/model":
            return web.Response(body=msgspec.json.encode(self.pointer))
        return web.Response(body=self.files[request.path])

    async def serve_stream(self, request):
        stream = web.WebSocketResponse(compress=False)
        await stream.prepare(request)
        self.signed_versions[stream] = 0
        async for message in stream:
            if Frame(message.data[:1]) is Frame.REPORT:
                await self.send_directive(stream, Frame.REPLY)
            elif len(content := self.files[message.data[1:].decode()]) > STREAMED_FILE_BYTES_MAX:
                await stream.send_bytes(Frame.USE_HTTP.value)
            else:
                for start in range(0, len(content), CHUNK_BYTES):
                    kind = Frame.CHUNK if start + CHUNK_BYTES < len(content) else Frame.REPLY
                    await stream.send_bytes(kind.value + content[start : start + CHUNK_BYTES])
        return stream


def run_box_process(config, pids):
    def publish_pids(*children):
        pids[:] = (os.getpid(), *children)

    os.dup2(os.open(f"{config.data_dir}.log", os.O_WRONLY | os.O_CREAT), sys.stderr.fileno())
    configure_logging(config.id)
    run_box(config, None, publish_pids)


def create_config(directory, index, spec, has_floor):
    box_id = f"box-{index}"
    credential_file = directory / f"{box_id}.credential"
    credential_file.write_text(issue_credential(generate_secret(), Identity("box", box_id)))
    return BoxConfig(
        id=box_id,
        data_dir=directory / box_id,
        port=FIRST_PORT + 1 + index,
        coordinator_urls=(f"http://127.0.0.1:{FIRST_PORT}",),
        credential_file=credential_file,
        version_floor_file=directory / f"{box_id}.floor" if has_floor else None,
        device=DeviceSettings("metered"),
        fleet=FleetSettings(fleet_id="installs", model=spec, round_period_s=ROUND_PERIOD_S),
    )


def read_cpu_times(all_pids):
    """Return the mean of each process, in ms, from their POSIX CPU clocks."""
    times_s = [[time.clock_gettime(~pid << 3 | 2) for pid in pids] for pids in all_pids]
    return 1000 * np.mean(times_s, axis=0)


async def wait_until_idle(all_pids):
    previous_ms = None
    while (times_ms := read_cpu_times(all_pids)).sum() != previous_ms:
        previous_ms = times_ms.sum()
        await asyncio.sleep(0.1)
    return times_ms


async def measure_rounds(gateway, all_pids, repeat_count):
    runner = web.ServerRunner(web.Server(gateway.handle_request), shutdown_timeout=0.01)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", FIRST_PORT).start()
    async with asyncio.timeout(60):
        while len(gateway.signed_versions) < len(all_pids):
            await asyncio.sleep(0.1)
    await asyncio.sleep(2)
    times_ms = {kind: [] for kind in KINDS}
    for kind in KINDS * repeat_count:
        gateway.start_round(kind)
        start_ms = read_cpu_times(all_pids)
        for stream in list(gateway.signed_versions):
            await gateway.send_directive(stream, Frame.PUSH)
        times_ms[kind].append(await wait_until_idle(all_pids) - start_ms)
    await runner.cleanup()
    return {kind: np.array(rows) for kind, rows in times_ms.items()}


def print_times(times_ms):
    names = "".join(f"{name:>11}" for name in PROCESS_NAMES)
    print(f"median ms  {names}    total  (25%, 75%)  install")
    round_ms = np.median(times_ms[KINDS[-1]].sum(axis=1))
    for kind, rows in times_ms.items():
        low, total, high = np.quantile(rows.sum(axis=1), (0.25, 0.5, 0.75))
        medians = "".join(f"{value:11.2f}" for value in np.median(rows, axis=0))
        print(f"{kind:11}{medians}{total:9.2f} {low:5.1f} {high:5.1f}{total - round_ms:9.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--boxes", type=int, default=1)
    parser.add_argument("--repeats", type=int, default=20)
    parser.add_argument("--floor", action="store_true", help="give each box a version floor")
    parser.add_argument("--widths", nargs="+", help="of a perceptron, for another model size")
    arguments = parser.parse_args()
    spec = ModelSpec(tuple(TaskSpec(f"task_{index}", 4) for index in range(3)))
    if arguments.widths:
        os.environ["INSTALL_WIDTHS"] = " ".join(arguments.widths)
        spec = msgspec.structs.replace(spec, factory="installs:create_backbone")
    with tempfile.TemporaryDirectory() as name:
        indices = range(arguments.boxes)
        configs = [create_config(Path(name), index, spec, arguments.floor) for index in indices]
        all_pids = [multiprocessing.Array("i", len(PROCESS_NAMES)) for _ in indices]
        boxes = [
            multiprocessing.Process(target=run_box_process, args=item)
            for item in zip(configs, all_pids, strict=True)
        ]
        try:
            for box in boxes:
                box.start()
            gateway = Gateway(load_model(spec))
            times_ms = asyncio.run(measure_rounds(gateway, all_pids, arguments.repeats))
        finally:
            for box in boxes:
                box.terminate()
                box.join()
        version = gateway.pointer.version
        for config in configs:
            served = read_periods(config.data_dir, time.time())
            if served[-1].version != version:
                log = Path(f"{config.data_dir}.log").read_text()[-2000:]
                sys.exit(f"{log}{config.id} served {served[-1].version}, expected {version}")
        print(f"{gateway.model.file_bytes / 1e6:.1f} MB a model, {version} versions")
        print_times(times_ms)


if __name__ == "__main__":
    main()
