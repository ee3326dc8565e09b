"""Drifts of another brightness or contrast are told apart, however the gate's frames vary."""

import functools

import numpy as np
import pytest

from mirabel.learning.exchange.updates import TrainingRecord, UpdateSummary
from mirabel.learning.exchange.variants import (
    STABLE,
    GateReference,
    ModelPointer,
    Variant,
    VariantPointer,
    VariantTable,
)
from mirabel.learning.variants import signatures
from mirabel.learning.variants.late_labels import LateDrift
from mirabel.learning.variants.lifecycle import RoundUpdates, route_updates
from mirabel.learning.variants.selection import VariantSelector
from tests.learning.test_lifecycle import create_sketch
from tests.support.conditions import MIXED_REFERENCE, Bus

NIGHT, FOG = (0.22, 0), (0.22, 130)  # each is a gain and an offset


def draw_frames(generator, lighting, count):
    """By day, the scenes vary much in brightness and little in contrast."""
    means, contrasts = generator.normal([125, 25], [35, 1], (count, 1, 1, 2)).transpose(3, 0, 1, 2)
    frames = generator.normal(means, contrasts, (count, 16, 16)).clip(0, 255)
    return (lighting[0] * frames + lighting[1]).astype(np.uint8)


REFERENCE = signatures.create_input_reference(draw_frames(np.random.default_rng(0), (1, 0), 512))


@functools.cache
def create_signature(lighting, seed=0, count=48):
    frames = draw_frames(np.random.default_rng([seed, *lighting[1:]]), lighting, count)
    return signatures.encode_signature(signatures.describe_frames(frames).statistics.mean(axis=0))


def list_models(known, lightings, seed):
    """Return the model after each tick of 16 frames, if variant 1 is for the lighting `known`."""
    offer = VariantPointer(
        1, 2, "", None, False, (0,), 9, (0.1,), signature=create_signature(known)
    )
    pointer = ModelPointer(5, "", None, (offer,), None, (0.05,), 0, REFERENCE, trains_scales=True)
    selector, generator, models = VariantSelector(1), np.random.default_rng([seed, 1]), []
    for tick, lighting in enumerate(lightings):
        selector.start_model(pointer, selector.variant, tick)
        selector.observe_frames(0, tick + np.arange(16) / 16, draw_frames(generator, lighting, 16))
        selector.review_choice(tick + 1)
        if selector.requested_variant is not None:
            selector.start_model(pointer, selector.requested_variant, tick + 1)
        models.append(selector.get_camera_model(0))
    return models


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("known", "other"), [(NIGHT, FOG), (FOG, NIGHT), (FOG, (0.22, 180))])
def test_camera_neither_joins_nor_keeps_the_variant_of_another_brightness(known, other, seed):
    models = list_models(known, [(1, 0)] * 2 + [other] * 8 + [known] * 4 + [other] * 4, seed)
    assert models[:10] + models[12:14] + models[16:] == [STABLE] * 10 + [1] * 2 + [STABLE] * 2


def test_camera_keeps_its_variant_while_dusk_deepens():
    lightings = [(gain, 0) for gain in (1, 1, 0.5, 0.5, 0.5, 0.4, 0.33, 0.27, 0.22, 0.22, 0.22)]
    assert list_models((0.5, 0), lightings, 0)[4:] == [1] * 7


@pytest.mark.parametrize("condition", ["haze", "fog"])
def test_gate_data_with_night_frames_does_not_give_haze_the_variant_of_glare(condition):
    bus = Bus()
    bus.start_version(input_reference=MIXED_REFERENCE)
    bus.run(10, "day")
    assert not bus.run(20, condition).any()


def route_alarmed_boxes(lightings, variants=()):
    summaries = {}
    for index, lighting in enumerate(lightings):
        signature = create_signature(lighting, index + 1, 16)
        record = TrainingRecord((50,), (20,), (1.0,), 50, 1, STABLE, (20,), signature=signature)
        summaries[str(index)] = UpdateSummary(record, 1.0, create_sketch(0))
    table = VariantTable(variants, GateReference("", (), (), input_reference=REFERENCE))
    routing = route_updates(table, 3, RoundUpdates(summaries, summaries), can_fork=True)
    return sorted(route.box_ids for route in routing.routes.values())


def test_close_founds_one_variant_for_each_brightness():
    assert route_alarmed_boxes([NIGHT] * 3 + [FOG] * 3) == [["0", "1", "2"], ["3", "4", "5"]]


def test_variant_of_another_brightness_does_not_prevent_a_founding():
    variant = Variant(
        variant=1, created_version=2, trained_version=2, signature=create_signature(FOG)
    )
    assert route_alarmed_boxes([NIGHT] * 3, (variant,)) == [["0", "1", "2"]]
    assert route_alarmed_boxes([FOG] * 3, (variant,)) == []


def test_late_labels_do_not_train_the_variant_of_another_brightness():
    space = signatures.SignatureSpace(REFERENCE)
    drift = LateDrift(signatures.decode_signature(create_signature(NIGHT, 1, 4)), frozenset(), 4)
    positions = {1: space.locate_signature(create_signature(FOG))}
    assert drift.find_variant(space, positions) == STABLE
    positions[2] = space.locate_signature(create_signature(NIGHT))
    assert drift.find_variant(space, positions) == 2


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
    assert not space.has_one_drift(night.mean(axis=0), fog.mean(axis=0), noise)
