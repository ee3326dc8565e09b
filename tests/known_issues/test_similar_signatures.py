"""Two drifts that both lower the contrast, and whose variants harm each other's cameras."""

import numpy as np

from mirabel.learning.variants import signatures
from tests.support.known_issues import mark_known_issue


@mark_known_issue("the radius of a signature grows with its distance from the gate's frames")
def test_night_does_not_match_the_signature_of_bright_fog_with_the_same_contrast():
    generator = np.random.default_rng(0)
    means, contrasts = generator.normal([125, 20], [35, 1], (512, 1, 1, 2)).transpose(3, 0, 1, 2)
    day = generator.normal(means, contrasts, (512, 32, 32)).clip(0, 255)
    space = signatures.SignatureSpace(signatures.create_input_reference(day.astype(np.uint8)))
    night, fog = (
        space.locate_statistics(signatures.describe_frames(frames.astype(np.uint8)).statistics)
        for frames in (0.22 * day[:32], 0.22 * day[32:64] + 156)
    )
    noise = signatures.compute_noise(night)
    assert not signatures.is_same_drift(night.mean(axis=0), fog.mean(axis=0), noise)
