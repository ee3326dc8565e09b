"""Send one JPEG file to the first box, and draw the objects that it detects."""

import argparse
import json
import urllib.request
from pathlib import Path

from PIL import Image, ImageDraw, ImageOps
from send_frames import DETECTION_TASK, infer_all_tasks, list_confident_boxes

ZOOM = 2


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("frame_file", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--data-dir", type=Path, required=True, help="as given to `mirabel up`")
    arguments = parser.parse_args()
    url = json.loads((arguments.data_dir / "cluster.json").read_text())["boxes"][0]["url"]
    with urllib.request.urlopen(f"{url}/v2/models/{DETECTION_TASK}", timeout=10) as reply:
        class_names = json.load(reply)["class_names"][DETECTION_TASK]
    answer = infer_all_tasks(url, "", arguments.frame_file.read_bytes())
    image = ImageOps.scale(ImageOps.exif_transpose(Image.open(arguments.frame_file)), ZOOM)
    draw = ImageDraw.Draw(image)
    for corners, score, index in list_confident_boxes(answer):
        left, top, right, bottom = (ZOOM * value for value in corners)
        draw.rectangle((left, top, right, bottom), outline="yellow", width=2)
        text = f"{class_names[index]} {score:.2f}"
        draw.text(
            (left + 6, top + 4), text, "yellow", stroke_width=2, stroke_fill="black", font_size=16
        )
    image.save(arguments.output_file)


if __name__ == "__main__":
    main()
