"""A worker process: some shards of boxes, in lock step with the coordinator's process."""

from collections.abc import Sequence

from mirabel.harness.simulation.box import SimulatedBox
from mirabel.harness.simulation.context import SimulationContext
from mirabel.harness.simulation.messages import GuidanceTimeline, Interval, PartialSum
from mirabel.harness.simulation.processes import Channel
from mirabel.harness.simulation.recording import ShardRecorder
from mirabel.harness.simulation.versions import VersionCache
from mirabel.learning.aggregation import RoundPlan, compute_partial_sum
from mirabel.learning.updates import create_random_update


def run_worker(context: SimulationContext, shard_indices: Sequence[int], channel: Channel) -> None:
    scenario, model = context.scenario, context.model
    versions = VersionCache(model, context.pools)
    # Stands in for the size of a box's first checkpoint.
    update_byte_count = len(create_random_update(model, 0, context.policy.codec.update_bits))
    recorders = {index: ShardRecorder(context.output_directory, index) for index in shard_indices}
    shards = {
        shard_index: [
            SimulatedBox(context, versions, recorder, box_index, update_byte_count)
            for box_index in range(shard_index, scenario.box_count, context.shard_count)
        ]
        for shard_index, recorder in recorders.items()
    }
    boxes = [box for shard in shards.values() for box in shard]
    while True:
        interval = channel.receive(Interval)
        current = interval.round
        if current.model_bytes is not None and interval.start_s == current.start_s:
            versions.add_version(current.version, current.model_bytes, current.delta_byte_count)
        channel.send([box.serve_interval(interval) for box in boxes])
        if not interval.is_last:
            continue
        timeline = channel.receive(GuidanceTimeline)
        channel.send([box.train_round(current, timeline) for box in boxes])
        versions.retain_versions({current.version, *(box.server.version for box in boxes)})
        plan = channel.receive(RoundPlan)
        sums = [_sum_updates(context, plan, index, shard) for index, shard in shards.items()]
        # The last message tells the coordinator's process that the history is complete.
        if is_last := current.end_s >= scenario.duration_s:
            for recorder in recorders.values():
                recorder.close()
        channel.send(sums)
        if is_last:
            return


def _sum_updates(
    context: SimulationContext, plan: RoundPlan, shard_index: int, boxes: list[SimulatedBox]
) -> PartialSum:
    items = [(box.sent_update, plan.coefficients[box.id]) for box in boxes if box.sent_update]
    return PartialSum(shard_index, compute_partial_sum(context.model, items).tobytes())
