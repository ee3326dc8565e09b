"""Draw camera frames of a bus stop, so that the example needs no photographs of people.

`python scenes.py DIRECTORY` writes JPEG files in one directory per bus, and `labels.csv`.
"""

import argparse
import csv
import io
import random
from pathlib import Path

from PIL import Image, ImageDraw, ImageFilter

WIDTH, HEIGHT = 640, 360
HAZARDS = ("clear", "cone", "barrier", "car")
OBJECTS = ("bicycle", "bench", "sign")
SKY_COLOURS = {"sunny": (110, 170, 240), "overcast": (170, 172, 178), "dusk": (235, 140, 80)}
PEOPLE_COUNT_MAX = 8

Labels = dict[str, str | int | list[str]]


def draw_frame(generator: random.Random, is_drifted: bool = False) -> tuple[bytes, Labels]:
    """Return a JPEG file and its labels. The drift is a camera that was mounted upside down."""
    hazard, weather = generator.choice(HAZARDS), generator.choice(list(SKY_COLOURS))
    objects = [name for name in OBJECTS if generator.random() < 0.35]
    people_count = generator.randint(0, PEOPLE_COUNT_MAX)
    image = Image.new("RGB", (WIDTH, HEIGHT), vary_colour(generator, SKY_COLOURS[weather]))
    canvas = ImageDraw.Draw(image)
    for left in range(-40, WIDTH, 110):
        wall = vary_colour(generator, (150, 135, 120))
        canvas.rectangle((left, generator.randint(25, 70), left + 100, 130), wall)
    canvas.rectangle((0, 130, WIDTH, 230), vary_colour(generator, (190, 188, 180)))
    canvas.rectangle((0, 230, WIDTH, HEIGHT), vary_colour(generator, (75, 75, 80)))
    for slot in generator.sample(range(PEOPLE_COUNT_MAX), people_count):
        draw_person(canvas, generator, 25 + 46 * slot + generator.randint(-5, 5))
    for name in objects:
        draw_object(canvas, name, generator.randint(-8, 8))
    draw_hazard(canvas, generator, hazard, generator.randint(110, WIDTH - 110))
    image = image.filter(ImageFilter.BoxBlur(generator.uniform(0, 2)))
    if is_drifted:
        image = image.transpose(Image.Transpose.ROTATE_180)
    content = io.BytesIO()
    image.save(content, "JPEG", quality=85)
    labels = {"hazard": hazard, "people": people_count, "objects": objects, "weather": weather}
    return content.getvalue(), labels


def vary_colour(generator: random.Random, colour: tuple[int, ...], spread: int = 20) -> tuple:
    return tuple(min(max(value + generator.randint(-spread, spread), 0), 255) for value in colour)


def draw_person(canvas: ImageDraw.ImageDraw, generator: random.Random, x: int) -> None:
    top = generator.randint(95, 115)
    canvas.ellipse((x - 11, top, x + 11, top + 24), vary_colour(generator, (170, 120, 90), 40))
    coat = vary_colour(generator, (70, 60, 90), 60)
    canvas.rounded_rectangle((x - 15, top + 24, x + 15, top + 72), 8, coat)
    for offset in (-7, 7):
        canvas.line((x + offset, top + 70, x + offset, top + 110), "black", 9)


def draw_object(canvas: ImageDraw.ImageDraw, name: str, shift: int) -> None:
    if name == "bicycle":
        x = 425 + shift
        for wheel_x in (x, x + 75):
            canvas.ellipse((wheel_x - 28, 168, wheel_x + 28, 224), outline="black", width=7)
        canvas.line((x, 196, x + 25, 155, x + 62, 155, x + 75, 196, x + 35, 196), "red", 8)
    elif name == "bench":
        x = 540 + shift
        for top in (150, 168, 186):
            canvas.rectangle((x, top, x + 90, top + 11), (30, 120, 50))
        for leg_x in (x + 8, x + 82):
            canvas.line((leg_x, 150, leg_x, 222), "black", 7)
    else:
        x = 470 + shift
        canvas.line((x, 80, x, 150), "black", 7)
        canvas.ellipse((x - 42, 12, x + 42, 92), "yellow", outline="blue", width=12)


def draw_hazard(canvas: ImageDraw.ImageDraw, generator: random.Random, name: str, x: int) -> None:
    if name == "cone":
        canvas.polygon((x, 245, x - 38, 345, x + 38, 345), vary_colour(generator, (250, 110, 20)))
        canvas.rectangle((x - 20, 287, x + 20, 303), "white")
    elif name == "barrier":
        for index in range(6):
            left = x - 96 + 32 * index
            canvas.rectangle((left, 260, left + 32, 298), ("red", "white")[index % 2])
        for leg_x in (x - 75, x + 75):
            canvas.line((leg_x, 298, leg_x, 345), "white", 10)
    elif name == "car":
        paint = vary_colour(generator, (140, 140, 160), 100)
        canvas.rounded_rectangle((x - 55, 240, x + 55, 290), 18, paint)
        canvas.rounded_rectangle((x - 100, 275, x + 100, 325), 14, paint)
        canvas.rectangle((x - 40, 250, x + 40, 274), (200, 225, 240))
        for wheel_x in (x - 58, x + 58):
            canvas.ellipse((wheel_x - 21, 305, wheel_x + 21, 347), "black")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--count", type=int, default=2000)
    arguments = parser.parse_args()
    generator = random.Random(0)
    arguments.directory.mkdir(parents=True, exist_ok=True)
    with (arguments.directory / "labels.csv").open("w", newline="") as table:
        writer = csv.DictWriter(table, ["file", "hazard", "people", "objects", "weather"])
        writer.writeheader()
        for index in range(arguments.count):
            content, labels = draw_frame(generator)
            name = f"bus-{index % 4}/frame-{index:05}.jpg"
            (arguments.directory / name).parent.mkdir(exist_ok=True)
            (arguments.directory / name).write_bytes(content)
            writer.writerow(labels | {"file": name, "objects": ";".join(labels["objects"])})
    print(f"Wrote {arguments.count} frames and {arguments.directory / 'labels.csv'}")


if __name__ == "__main__":
    main()
