"""Measure the alarm on inputs: its delay for each drift, and its false alarms. No model runs.

    pip install av
    python -m benchmarks.policies.input_alarms photographs.npz CLIP...

A mosaic camera sends 8 distinct scenes a second. Its class mix changes every two minutes, down to
one class, and for one period in five its bus is parked. Each clip gives five views: the whole
picture and its quarters. The gate has frames of the first half of every view, or of every second.
"""

import argparse
from collections.abc import Iterable, Iterator
from pathlib import Path

import av
import numpy as np
from PIL import Image

from benchmarks.photographs.blind_drifts import BLIND_FRAME_DRIFTS
from benchmarks.photographs.further_drifts import FURTHER_DRIFTS
from mirabel.harness.data.drawing import quantize_images
from mirabel.harness.data.photograph_drifts import PHOTOGRAPH_DRIFTS
from mirabel.harness.data.sources import MosaicSource, Part
from mirabel.learning.exchange.variants import STABLE
from mirabel.learning.variants.input_matching import InputMatcher
from mirabel.learning.variants.signatures import (
    REFERENCE_FRAME_COUNT,
    create_reference,
    describe_frames,
)

SIDE, FRAMES_PER_S, TICK_S, PERIOD_S = 96, 8, 2.5, 120
TICK_FRAME_COUNT = int(FRAMES_PER_S * TICK_S)


def list_alarms(reference: bytes, ticks: Iterable[np.ndarray]) -> np.ndarray:
    """Return whether the camera alarms after each tick's frames."""
    matcher, alarms = InputMatcher(), []
    matcher.accept_reference(reference)
    matcher.follows_drifts = False  # as for a model that trains scales
    camera = matcher.open_camera(0)
    for index, frames in enumerate(ticks):
        matcher.add_frames(camera, TICK_S * (index + np.arange(len(frames)) / len(frames)), frames)
        matcher.match_camera(camera, STABLE)
        alarms.append(camera.is_unmatched)
    return np.array(alarms)


def split_ticks(frames: np.ndarray) -> list[np.ndarray]:
    return np.array_split(frames, max(len(frames) // TICK_FRAME_COUNT, 1))


def count_onsets(alarms: np.ndarray) -> int:
    return int((np.diff(alarms.astype(int), prepend=0) > 0).sum())


def generate_day(
    frames: np.ndarray, labels: np.ndarray, duration_s: float, generator: np.random.Generator
) -> Iterator[np.ndarray]:
    for _ in range(int(duration_s / PERIOD_S)):
        alpha, is_parked = generator.choice([2, 0.3, 0.01]), generator.random() < 0.2
        shares = generator.dirichlet([alpha] * (labels.max() + 1))[labels] + 1e-12
        rows = generator.choice(len(frames), PERIOD_S * FRAMES_PER_S, p=shares / shares.sum())
        for tick_rows in split_ticks(np.full_like(rows, rows[0]) if is_parked else rows):
            yield frames[tick_rows]


def read_views(path: Path) -> list[np.ndarray]:
    with av.open(path) as clip:
        step = max(round(clip.streams.video[0].average_rate / FRAMES_PER_S), 1)
        images = [frame.to_image() for frame in clip.decode(video=0)][::step]
    width, height = np.array(images[0].size) // 2
    crops = [(x, y, x + width, y + height) for x in (0, width) for y in (0, height)]
    return [
        np.array([image.resize((SIDE, SIDE), Image.Resampling.BOX, crop) for image in images])
        for crop in (None, *crops)
    ]


def measure_drifts(
    reference: bytes, cameras: list[np.ndarray], drifts: dict, generator: np.random.Generator
) -> None:
    for name, apply_drift in drifts.items():
        delays_s = []
        for frames in cameras:
            # A short clip continues backwards.
            frames = np.resize([*frames, *frames[::-1]], (10 * TICK_FRAME_COUNT, *frames.shape[1:]))
            clean, later = np.split(frames, [6 * TICK_FRAME_COUNT])
            drifted = [apply_drift(item / np.float32(255), generator).clip(0, 1) for item in later]
            ticks = split_ticks(clean) + split_ticks(quantize_images(np.array(drifted)))
            alarms = list_alarms(reference, ticks)[6:]
            delays_s += [TICK_S * (alarms.argmax() + 1)] * bool(alarms.any())
        longest = f", within {max(delays_s)} s" if delays_s else ""
        print(f"    {name}: {len(delays_s)} of {len(cameras)} cameras{longest}")


def measure_mosaics(path: Path, drifts: dict, camera_count: int, hours: float, seed: int) -> None:
    source, generator = MosaicSource(path, SIDE, seed), np.random.default_rng(seed)
    gate, _ = source.draw_examples(Part.VALIDATION, 0, REFERENCE_FRAME_COUNT)
    reference, alarm_count, cameras = create_reference(describe_frames(gate).statistics), 0, []
    for index in range(camera_count):
        frames, labels = source.draw_examples(Part.UNLABELLED_REQUESTS, 0, 1000, index)
        day = generate_day(frames, labels[:, 0], 3600 * hours / camera_count, generator)
        alarm_count += count_onsets(list_alarms(reference, day))
        cameras.append(frames[: 12 * TICK_FRAME_COUNT])
    print(f"mosaics: {alarm_count} false alarms in {hours:g} hours of {camera_count} cameras")
    measure_drifts(reference, cameras[:8], drifts, generator)


def measure_clips(paths: list[Path], seed: int) -> None:
    views, generator = [x for path in paths for x in read_views(path)], np.random.default_rng(seed)
    minutes = sum(map(len, views)) / FRAMES_PER_S / 60
    for step in (2, 1):
        halves = [view[: len(view) // 2] for view in views[::step]]
        count = REFERENCE_FRAME_COUNT // len(halves)
        gate = np.concatenate([generator.choice(half, count) for half in halves])
        reference = create_reference(describe_frames(gate).statistics)
        alarmed_count = sum(list_alarms(reference, split_ticks(view)).any() for view in views)
        print(
            f"video, with {len(halves)} views in the gate: {alarmed_count} of {len(views)} views "
            f"alarm in {minutes:.0f} minutes"
        )
    measure_drifts(reference, views, PHOTOGRAPH_DRIFTS, generator)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("photographs", type=Path)
    parser.add_argument("clips", nargs="*", type=Path)
    parser.add_argument("--cameras", type=int, default=20)
    parser.add_argument("--hours", type=float, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--blind", action="store_true", help="use the held-out drifts on mosaics")
    arguments = parser.parse_args()
    if arguments.clips:
        measure_clips(arguments.clips, arguments.seed)
    drifts = BLIND_FRAME_DRIFTS if arguments.blind else PHOTOGRAPH_DRIFTS | FURTHER_DRIFTS
    measure_mosaics(
        arguments.photographs, drifts, arguments.cameras, arguments.hours, arguments.seed
    )


if __name__ == "__main__":
    main()
