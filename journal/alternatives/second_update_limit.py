"""Runs a module with the two longest updates of a public step limited. See short-third-update.md.

python journal/alternatives/second_update_limit.py benchmarks.photographs.few_labels ARGUMENTS
"""

import runpy
import sys

import numpy as np

from mirabel.learning.aggregation import closing, merging, weighting

RATIO_MAX = 1.6  # gives a cosine of 0.85 between orthogonal updates and their sum


def get_length_max(lengths):
    if np.count_nonzero(lengths) < 3:
        return np.inf
    ordered = np.sort(lengths)
    limits = (2**0.5 * np.linalg.norm(ordered[:-1]), RATIO_MAX * np.linalg.norm(ordered[:-2]))
    return float(min(limits))


def compute_length_factors(model, steps, is_one_part=False):
    factors = np.ones(len(steps))
    for part in [slice(None)] if is_one_part else merging._list_parts(model):
        lengths = np.array([np.linalg.norm(step[part].astype(np.float64)) for step in steps])
        limits = weighting._compute_clip_factors(lengths, get_length_max(lengths))
        factors = np.minimum(factors, limits)
    return factors


add_shards = closing.RoundCloser._add_shards


def add_shards_with_a_longer_third(closer, base, plan, variant, totals, pass_count_max):
    """The other option, for three boxes: replaces `add_shards`, in place of the two limits."""
    total, offset = add_shards(closer, base, plan, variant, totals, pass_count_max)
    sums = [totals[closing._get_sum_key(variant, index)] for index in range(3)]
    short, _, long = sorted(sums, key=np.linalg.norm)
    factor = np.linalg.norm(long) / RATIO_MAX / np.linalg.norm(short)
    return total + max(factor - 1, 0) * short, offset


weighting._get_length_max = get_length_max
closing.compute_length_factors = compute_length_factors
if __name__ == "__main__":
    sys.argv.pop(0)
    sys.path.insert(0, "")
    runpy.run_module(sys.argv[0], run_name="__main__", alter_sys=True)
