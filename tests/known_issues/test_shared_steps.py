"""What a shared step can still reveal or lose."""

import numpy as np

from mirabel.learning.exchange.updates import TrainingRecord, encode_update
from mirabel.learning.exchange.variants import STABLE
from tests.learning.test_closing import CLOSER, MODEL, WEIGHTS, create_base, draw_vectors
from tests.support.alignment import Fleet, create_noisy_fog
from tests.support.known_issues import mark_known_issue
from tests.support.learning import advance_version, close_round
from tests.support.scales import measure_errors


@mark_known_issue("a short third update does not hide the second from the box of the first")
def test_box_cannot_derive_the_update_of_another_by_subtracting_its_own():
    deltas = 1e-3 * draw_vectors(0, 3, cosine=0) * np.float32([[1], [1], [0.05]])
    record = TrainingRecord((50,) * 3, (9,) * 3, (0.6, 0.2, 0.2), 50, 9, 1)
    payloads = {f"box{i}": encode_update(MODEL, record, delta) for i, delta in enumerate(deltas)}
    base = create_base({})
    weights = advance_version(base, close_round(CLOSER, base, payloads)).weights[1]
    step, own = MODEL.flatten_parameters(weights) - MODEL.flatten_parameters(WEIGHTS), deltas[0]
    rest = step - own * (step @ own) / (own @ own)
    assert rest @ deltas[1] <= 0.85 * np.linalg.norm(rest) * np.linalg.norm(deltas[1])


@mark_known_issue("a variant undoes a bias from which a camera that sees one class gained")
def test_variant_of_other_buses_keeps_the_answers_of_a_camera_that_sees_one_class():
    fleet, data = Fleet(3), create_noisy_fog(1000, 9)
    fleet.close_round(
        {str(i): fleet.train_box(i, create_noisy_fog(64, i).inputs) for i in range(3)}
    )
    tinted = data.select_rows(data.labels[1] == 1)
    before, after = (
        measure_errors(fleet.model, fleet.base.weights[x], tinted) for x in (STABLE, 1)
    )
    assert after[1] <= before[1] + 0.01
