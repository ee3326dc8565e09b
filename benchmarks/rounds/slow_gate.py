"""Time the commits of a running fleet whose gate is slow, such as one of ResNet-18.

    python -m benchmarks.rounds.slow_gate FLEET_DIRECTORY

In each round 300 boxes upload for the stable model when their directive asks, and three for each
drift of the first task upload 1 s before the end. With `--deviation 0.3` the gate tries and
refuses every step.
"""

import argparse
import asyncio
import time
from collections import Counter
from pathlib import Path

from benchmarks.rounds.measurement import print_result
from mirabel.cluster.layout import FleetLayout
from mirabel.cluster.operator_client import OperatorClient
from mirabel.common.files import compute_digest
from mirabel.common.toml_files import read_toml
from mirabel.coordinator.config import CoordinatorConfig
from mirabel.learning.exchange.updates import create_random_update, replace_record
from mirabel.learning.model.model import load_model
from mirabel.learning.policy.settings import CodecSettings
from mirabel.scheduling.demand import DemandReport
from mirabel.security.credentials import Identity, issue_credential, read_secret
from mirabel.security.tls import create_client_context
from mirabel.wire.boxes import Report
from mirabel.wire.client import CoordinatorClient, Upload, create_session

STABLE_COUNT, DRIFTED_COUNT = 300, 3
PACING_WINDOW_S = 6.0


async def play_round(create_client, operator, model, deviation, drift_count):
    async def send_updates(names, payload, lead_s):
        await asyncio.sleep(end_s - lead_s - time.monotonic())
        for name in names:
            fields = (directive.round, name, directive.model.version, compute_digest(payload))
            await create_client(name).upload_update(Upload(*fields, payload))

    client, demand = create_client("box-0"), DemandReport(1, 1, 1.0, *[(0,) * model.task_count] * 5)
    report = Report("box-0", demand, 1, 0.0, 0.0, announced_round=0)
    first = await client.send_report(report)
    await asyncio.sleep(first.remaining_s / 2)
    directive = await client.send_report(report)
    end_s, lead_s = time.monotonic() + directive.remaining_s, directive.guidance.stable_lead_s
    bits = CodecSettings().get_update_bits(model.trains_scales)
    scores = (20, *[0] * (model.task_count - 1))
    stable = create_random_update(model, directive.round, bits, deviation)
    drifted = [
        replace_record(create_random_update(model, 1000 + index, bits), drift_scores=scores)
        for index in range(drift_count)
    ]
    await send_updates([f"box-{i}" for i in range(STABLE_COUNT)], stable, lead_s + PACING_WINDOW_S)
    for index, payload in enumerate(drifted):
        await send_updates([f"drifted-{index}-{i}" for i in range(DRIFTED_COUNT)], payload, 1.0)
    while (await client.send_report(report)).round == directive.round:
        await asyncio.sleep(0.02)
    delay_s, manifest = time.monotonic() - end_s, operator.list_manifests(directive.round - 1)[0]
    print_result(
        stable_lead_s=lead_s,
        commit_after_end_s=delay_s,
        counted_by_variant=Counter(item.variant for item in manifest.updates),
        rejected=Counter(item.reason for item in manifest.rejected),
    )


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="of `mirabel up --boxes 0`")
    parser.add_argument("--deviation", nargs="+", type=float, default=[1e-4, 0.3], help="by round")
    parser.add_argument("--drifts", type=int, default=1, help="each founds a variant")
    options = parser.parse_args()
    layout = FleetLayout(options.directory)
    config = read_toml(layout.get_config_file("coordinator-0"), CoordinatorConfig)
    model = load_model(config.fleet.model).read_architecture(config.initial_model_file.read_bytes())
    operator, secret = OperatorClient(layout.operator_config_file), read_secret(config.secret_file)
    urls = [item.url for item in config.replicas]
    async with create_session(
        create_client_context(layout.ca_file) if config.tls else None
    ) as session:

        def create_client(name):
            return CoordinatorClient(session, urls, issue_credential(secret, Identity("box", name)))

        first_round = operator.resume_fleet().round
        while not operator.list_manifests(first_round - 1):  # it may be nearly over
            await asyncio.sleep(1)
        for deviation in options.deviation:
            await play_round(create_client, operator, model, deviation, options.drifts)


if __name__ == "__main__":
    asyncio.run(main())
