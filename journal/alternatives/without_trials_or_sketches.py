"""Simulate scenarios without one rule that labels drive; see ../variant-grouping.md.

python journal/alternatives/without_trials_or_sketches.py SEED SCENARIO...

With NO_SIGNATURES=1 the close ignores signatures, as for boxes of 0.4.0.
"""

import contextlib
import os
import sys
from unittest import mock

from mirabel.harness.scenario import load_scenario
from mirabel.harness.simulation.simulation import simulate_scenario
from mirabel.learning.policy.policies import get_policy
from mirabel.learning.variants import grouping, lifecycle
from mirabel.learning.variants.selection import VariantSelector

PATCHES = {
    "all_rules": contextlib.nullcontext(),
    "no_trials": mock.patch.object(VariantSelector, "_plan_trial", lambda *_: None),
    "no_task_trials": mock.patch.object(VariantSelector, "_plan_task_trial", lambda *_: None),
    "no_clusters": mock.patch.object(grouping, "cluster_sketches", lambda _, indices: [indices]),
}

if __name__ == "__main__":
    if os.environ.get("NO_SIGNATURES"):
        mock.patch.object(lifecycle._Router, "_locate", lambda *_: None).start()
    for name in sys.argv[2:]:
        scenario, rates = load_scenario(name, int(sys.argv[1]), 20), {}
        for key, patch in PATCHES.items():
            with patch:
                metrics = simulate_scenario(scenario, get_policy("dpp"), worker_count=1)
            rates[key] = round(100 * metrics.bad_answer_rate, 2)
        print(name, rates, flush=True)
