"""It calls the ray tracer's tasks directly, so a change to them can break it unseen."""

import io

import numpy as np
from PIL import Image

from benchmarks.render.__main__ import render, set_scene


def test_it_draws_a_whole_frame():
    renderer, positions = set_scene("liquid-100k")
    pixels = np.asarray(Image.open(io.BytesIO(render(renderer, positions[::50]))))
    assert pixels.shape == (1080, 1920, 3)
    assert 0.01 < pixels.any(axis=-1).mean() < 0.9
