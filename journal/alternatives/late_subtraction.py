"""Count a late update in the next round, less the step that it missed. See ../cohorts.md.

    python -m journal.alternatives.late_subtraction [--subtract] SEED...

It patches the simulator. A late update takes the place of its box's next one, as it would if the
box continued the transfer.
"""

import argparse
import math

from msgspec.structs import replace

from benchmarks.rounds import cohorts
from mirabel.common.files import compute_digest
from mirabel.harness.events import SlowLink
from mirabel.harness.simulation.box import SimulatedBox
from mirabel.harness.simulation.messages import StoredUpdate, UploadTimes
from mirabel.learning.exchange.updates import decode_update, encode_update, inspect_update

BOX_COUNT = 20
finish_round = SimulatedBox.finish_round


def finish_round_with_subtraction(box):
    result, current, model = finish_round(box), box._interval.round, box._context.model
    late, box.late = getattr(box, "late", None), None
    if (installed := box._models.installed) is None:
        return result
    parameters = model.flatten_parameters(box._versions.weights[installed.digest])
    arrival_s = result.upload_times.arrival_s if result.update else math.inf
    if current.end_s < arrival_s < math.inf:
        box.late = (current.round, box.accepted_payload, parameters, arrival_s)
    if late is None:
        return result
    round_number, payload, old_parameters, late_arrival_s = late
    if box._counted_round == round_number or late_arrival_s > current.end_s:
        return result
    record, delta = decode_update(model, payload)
    record = replace(record, variant=installed.variant, base_version=installed.version)
    payload = box.accepted_payload = encode_update(
        model, record, delta - parameters + old_parameters
    )
    update = StoredUpdate(compute_digest(payload), inspect_update(model, payload))
    times = UploadTimes(current.start_s, late_arrival_s, math.inf)
    return replace(result, update=update, upload_times=times)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--subtract", action="store_true")
    parser.add_argument("seeds", nargs="+", type=int)
    options = parser.parse_args()
    if options.subtract:
        SimulatedBox.finish_round = finish_round_with_subtraction
    links = {"half_slow": ((0.0, 0.15), 0.02), "all_slow": (cohorts.SURGING, 0.025)}
    for name, (boxes, rate) in links.items():
        link = SlowLink(**cohorts.SPAN, boxes=boxes, uplink_mbit_s=rate, reset_probability=0.1)
        cohorts.CASES[name] = [*cohorts.create_burst(cohorts.SURGING), link]
        for seed in options.seeds:
            cohorts.measure_case(name, BOX_COUNT, 300, seed, 1)


if __name__ == "__main__":
    main()
