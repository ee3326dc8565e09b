"""A stand-in for a dataset of photographs: each class is a colour, with noise."""

import numpy as np

COLOURS = np.array([[230, 30, 30], [30, 230, 30], [30, 30, 230], [230, 230, 30], [30, 230, 230]])


def write_photographs(path, count=500):
    classes = np.arange(count) % len(COLOURS)
    images = COLOURS[classes, None, None] + np.random.default_rng(0).normal(0, 15, (count, 8, 8, 3))
    np.savez(path, images=images.clip(0, 255).astype(np.uint8), labels_colour=classes)
    return path
