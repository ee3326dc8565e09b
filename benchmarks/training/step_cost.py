"""Compare the units that a training step is charged with its CPU time, relative to plain SGD.

OMP_NUM_THREADS=1 python benchmarks/training/step_cost.py [MODULE:FACTORY ...]
"""

import sys
import time

import msgspec
import numpy as np

from mirabel.harness.data.sources import Part, SyntheticSource
from mirabel.learning.model.examples import Examples
from mirabel.learning.model.model import load_model
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.training.learner import LocalLearner
from mirabel.scheduling.costs import ComputeCosts

ROW_COUNT = 2500
BLOCK_COUNT = 15
BLOCK_STEP_COUNT = 32
BATCH_SIZE = get_policy("dpp").training.batch_size
POLICIES = {
    "sgd": get_policy("lazy-fedavg", {"training.batch_size": BATCH_SIZE}),
    "adam": get_policy(
        "lazy-fedavg",
        {
            "training.batch_size": BATCH_SIZE,
            "training.optimizer": "adam",
            "training.learning_rate": 0.0005,
        },
    ),
    "dpp": get_policy("dpp"),
}


def run_block(learner):
    """Return the mean CPU seconds and units of a step."""
    start_s, units = time.process_time(), 0.0
    for _ in range(BLOCK_STEP_COUNT):
        step = learner.plan_step(1.0)
        learner.run_step(step)
        units += step.units
    return np.array([time.process_time() - start_s, units]) / BLOCK_STEP_COUNT


def measure_model(factory):
    source = SyntheticSource(1)
    model = load_model(msgspec.structs.replace(source.spec, factory=factory))
    weights = model.initialize_weights(0)
    inputs, labels = source.draw_examples(Part.LABELLED_REQUESTS, 0, ROW_COUNT)
    labels = labels[:, 0]
    tasks = np.zeros(ROW_COUNT, np.intp)
    is_wrong = model.predict(weights, inputs, tasks).probabilities.argmax(axis=1) != labels
    learners = [LocalLearner(model, policy, ComputeCosts(), 0) for policy in POLICIES.values()]
    for learner in learners:
        learner.start_round(weights, 1)
        learner.add_examples(Examples(inputs, tasks, labels, is_wrong, tasks + 1, tasks), 0.0)
    blocks = [[run_block(learner) for learner in learners] for _ in range(BLOCK_COUNT)]
    medians = np.median(blocks, axis=0)
    for name, (cpu_s, units) in zip(POLICIES, medians, strict=True):
        print(
            f"{factory} {name:5} {cpu_s * 1e3:6.2f} ms ({cpu_s / medians[0, 0] - 1:+4.0%}) "
            f"{units:5.1f} units ({units / medians[0, 1] - 1:+4.0%})"
        )


if __name__ == "__main__":
    for name in sys.argv[1:] or ["mirabel.learning.reference:create_backbone"]:
        measure_model(name)
