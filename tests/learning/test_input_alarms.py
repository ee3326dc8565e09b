"""Which changes of a camera's colour frames raise an alarm, and which do not."""

import numpy as np
import pytest
from PIL import Image

from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.variants.input_matching import InputMatcher
from mirabel.learning.variants.signatures import create_reference, describe_frames

SIDE, TICK_FRAME_COUNT = 64, 16
RAMP = np.linspace(0, 1, SIDE)[:, None, None]


def draw_scene(generator):
    """Return dark spots on a lighter ground, whose brightness, contrast and detail vary widely."""
    cells = generator.normal(0, 1, (12, 12, 1)) + generator.normal(0, 0.3, (12, 12, 3))
    cells = 45 * generator.uniform(0.5, 1.2) * (0.8 - np.abs(cells)) + generator.normal(128, 15)
    picture = Image.fromarray(cells.clip(0, 255).astype(np.uint8))
    noise = generator.normal(0, generator.uniform(0.5, 3), (SIDE, SIDE, 3))
    return np.asarray(picture.resize((SIDE, SIDE), Image.Resampling.BICUBIC)) + noise


def draw_frames(draw_frame, count):
    return np.array([draw_frame() for _ in range(count)]).clip(0, 255).astype(np.uint8)


@pytest.fixture(scope="module")
def reference():
    generator = np.random.default_rng(0)
    return create_reference(describe_frames(draw_frames(lambda: draw_scene(generator), 400))[0])


class Camera:
    def __init__(self, reference):
        self.matcher, self.now_s = InputMatcher(), 0.0
        self.matcher.accept_reference(reference)
        self.matcher.follows_drifts = False
        self.state = self.matcher.open_camera(0)
        self.generator = np.random.default_rng(1)

    def draw_scene(self):
        return draw_scene(self.generator)

    def shake_scene(self, scene, distance):
        offsets = self.generator.integers(-distance, distance + 1, 2)
        return np.roll(scene, offsets, (0, 1)) + self.generator.normal(0, 2, scene.shape)

    def list_alarms(self, draw_frame, tick_count=8):
        alarms = []
        for _ in range(tick_count):
            times_s = self.now_s + np.linspace(0.1, 2.5, TICK_FRAME_COUNT)
            self.matcher.add_frames(self.state, times_s, draw_frames(draw_frame, len(times_s)))
            self.matcher.match_camera(self.state, STABLE)
            self.now_s = times_s[-1]
            alarms.append(self.state.is_unmatched)
        return alarms


def test_inverted_colours_raise_an_alarm(reference):
    camera = Camera(reference)
    assert not any(camera.list_alarms(camera.draw_scene))
    assert all(camera.list_alarms(lambda: 255 - camera.draw_scene())[1:])


def test_drift_that_differs_widely_between_frames_keeps_its_alarm(reference):
    camera = Camera(reference)

    def draw_banded_scene():
        bands = np.sin(RAMP * camera.generator.uniform(40, 150))
        return camera.draw_scene() + 25 * bands

    assert all(camera.list_alarms(draw_banded_scene)[1:])


def test_bus_that_parks_with_vibration_before_an_unusual_scene_raises_no_alarm(reference):
    camera = Camera(reference)
    assert not any(camera.list_alarms(camera.draw_scene))
    scene = camera.draw_scene() * [1.4, 1, 0.5]
    assert not any(camera.list_alarms(lambda: camera.shake_scene(scene, 1)))
    assert any(camera.list_alarms(lambda: camera.draw_scene() * [1.4, 1, 0.5]))


def test_bus_that_drives_off_does_not_keep_the_distance_of_the_scene_where_it_parked(reference):
    camera = Camera(reference)
    camera.list_alarms(camera.draw_scene)
    scene = camera.draw_scene() * [1.4, 1, 0.5]
    camera.list_alarms(lambda: camera.shake_scene(scene, 1))
    assert camera.state.is_drifted
    # A tint of this strength would hold an alarm, and cannot raise one.
    assert not any(camera.list_alarms(lambda: camera.draw_scene() + np.array([2.2, 0, -2.2])))


def test_covered_lens_with_stray_light_is_blank(reference):
    camera = Camera(reference)
    camera.list_alarms(camera.draw_scene)

    def draw_covered_frame():
        light = 60 * RAMP * camera.generator.uniform(0.5, 1.5)
        return camera.generator.normal(20 + light, 4, (SIDE, SIDE, 3))

    assert not any(camera.list_alarms(draw_covered_frame))
    assert camera.state.monitor.find_fault(camera.now_s) == "blank"


def test_fixed_view_unlike_the_gate_s_frames_alarms_only_in_fog(reference):
    camera = Camera(reference)
    scene = camera.draw_scene() * [1.4, 1, 0.5]
    assert not any(camera.list_alarms(lambda: camera.shake_scene(scene, 1)))
    fog = 0.7 * scene.mean(axis=(0, 1)) + 10
    assert all(camera.list_alarms(lambda: fog + 0.3 * camera.shake_scene(scene, 1))[4:])
    assert not any(camera.list_alarms(lambda: camera.shake_scene(scene, 1))[4:])
