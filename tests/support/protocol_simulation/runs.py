"""The two families of runs: random faults from a seed, and one fault at one step."""

from tests.support.protocol_simulation.faults import FAULT_KINDS
from tests.support.protocol_simulation.world import World

SWEEP_SEED = 2


def create_seeded_world(seed):
    return World(seed, replica_count=5 if seed % 2 else 3)


def create_sweep_world(replica_count, step_index, kind):
    return World(SWEEP_SEED, replica_count, single_fault=(step_index, kind))


def list_sweep_cases(replica_count):
    step_count = len(create_sweep_world(replica_count, -1, None).run().steps)
    return [(replica_count, index, kind) for index in range(step_count) for kind in FAULT_KINDS]
