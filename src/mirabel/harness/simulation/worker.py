"""A worker process: some shards of boxes, in lock step with the coordinator's process."""

from collections.abc import Iterator, Sequence

from mirabel.harness.simulation.box import SimulatedBox
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.messages import Interval, PartialSum
from mirabel.harness.simulation.oracle import OracleVersionCache
from mirabel.harness.simulation.processes import Channel
from mirabel.harness.simulation.recording import ShardRecorder
from mirabel.harness.simulation.versions import VersionCache
from mirabel.learning.aggregation.aggregation import sum_updates
from mirabel.learning.aggregation.closing import RoundPlan


def run_worker(context: SimulationContext, shard_indices: Sequence[int], channel: Channel) -> None:
    scenario = context.scenario
    versions = (OracleVersionCache if context.policy.central else VersionCache)(context)
    recorders = {index: ShardRecorder(context.output_directory, index) for index in shard_indices}
    shards: dict[int, list[SimulatedBox]] = {}
    boxes: list[SimulatedBox] = []
    while True:
        interval = channel.receive(Interval)
        current = interval.round
        if interval.new_version is not None:
            versions.add_version(interval.new_version)
        for index in sorted(recorders.keys() - shards.keys()):
            shards[index] = [
                SimulatedBox(context, versions, recorders[index], box_index, interval)
                for box_index in range(index, scenario.box_count, context.shard_count)
            ]
            boxes += shards[index]
        channel.send([box.play_interval(interval) for box in boxes])
        if not interval.is_last:
            continue
        channel.send([box.finish_round() for box in boxes])
        needed = (version for box in boxes for version in box.list_needed_versions())
        versions.retain_versions({current.version, *needed})
        plan = channel.receive(RoundPlan)
        sums = [item for shard in shards.items() for item in _sum_shard(context, plan, *shard)]
        # The last message tells the coordinator's process that the history is complete.
        if is_last := current.end_s >= scenario.duration_s:
            for recorder in recorders.values():
                recorder.close()
        channel.send(sums)
        if is_last:
            return


def _sum_shard(
    context: SimulationContext, plan: RoundPlan, shard_index: int, boxes: list[SimulatedBox]
) -> Iterator[PartialSum]:
    payloads = {box.id: box.accepted_payload for box in boxes if box.accepted_payload}
    for sum_key, coefficients in plan.list_sums().items():
        if items := [(payloads[key], coefficients[key]) for key in payloads if key in coefficients]:
            yield PartialSum(shard_index, sum_key, sum_updates(context.model, items).tobytes())
