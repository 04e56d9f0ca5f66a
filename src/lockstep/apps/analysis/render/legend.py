"""The strip at the foot of a frame, with the time and what the colours mean.

Letters come from a picture of them, scaled with integers, because two builds of FreeType need not
draw a font alike. scripts/draw_glyphs.py makes that picture.
"""

import functools
import json
import math
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from lockstep.apps.analysis.render.png import TRANSPARENT
from lockstep.apps.kernels.kernel import Array

_SMALLEST_FRAME = (240, 120)
_TIME_UNITS = {"lj": "τ", "metal": "ps", "real": "fs", "electron": "fs", "nano": "ns"}
_TIME_UNITS |= {"micro": "µs", "si": "s", "cgs": "s"}
_SPACE = 0.35  # Of a line's height.


class Swatches(NamedTuple):
    names: tuple[str, ...]
    colours: tuple[int, ...]


class Bar(NamedTuple):
    title: str
    palette: Array
    limits: Any


class Caption(NamedTuple):
    time: str
    key: Swatches | Bar | str


def rows_for(width: int, height: int) -> int:
    """The strip's height. A thumbnail has none."""
    if width < _SMALLEST_FRAME[0] or height < _SMALLEST_FRAME[1]:
        return 0
    return max(min(height // 16, width // 21), 18)


def name_time(time: float, units: str) -> str:
    return f"t = {time:.9g} {_TIME_UNITS.get(units, '')}".rstrip()


def draw(caption: Caption, width: int, rows: int, background: int) -> Array:
    """Pixels, with shape (rows, width, 3 or 4). What is too long is set smaller, and then cut."""
    ink = 0x25282E if is_light(background) else 0xE4E6EA
    for size in range(rows * 3 // 5, min(rows * 3 // 5, max(rows // 3, 9)) - 1, -1):
        left, right = [(_text(caption.time, size), ink)], _key(caption.key, size, ink)
        needed = sum(cover.shape[1] for cover, _ in left + right) + 3 * size
        if needed <= width:
            break
    strip = np.empty((rows, max(width, needed), 3), np.uint8)
    strip[:], alpha = _channels(background), np.zeros((*strip.shape[:2], 1), np.uint8)
    x, top = size, (rows - size) // 2
    for cover, colour in [*left, (_blank(size, strip.shape[1] - needed + size), ink), *right]:
        if cover.any():
            alpha[top : top + size, x : x + cover.shape[1]] = cover = cover[..., None]
            cover = np.full_like(cover, 255) if background == TRANSPARENT else cover
            mixed = _channels(colour) * cover + _channels(background) * (255 - cover)
            strip[top : top + size, x : x + cover.shape[1]] = (mixed + 127) // 255
        x += cover.shape[1]
    strip = np.dstack([strip, alpha]) if background == TRANSPARENT else strip
    return np.ascontiguousarray(strip[:, :width])


def is_light(colour: int) -> bool:
    return colour >> 8 & 255 > 127


def _key(key: Swatches | Bar | str, size: int, ink: int) -> list[tuple[Array, Any]]:
    """From left to right: how much of each pixel is covered, out of 255, and by which colour."""
    if isinstance(key, str):
        return [(_text(key, size), ink)]
    space = (_blank(size, int(size * _SPACE)), ink)
    if isinstance(key, Bar):
        low, high = _name_limits(*key.limits)
        cover = _blank(size, 9 * size)
        cover[size // 6 : size - size // 6] = 255
        colours = key.palette[np.arange(9 * size) * (len(key.palette) - 1) // (9 * size - 1)]
        title, low, high = ((_text(each, size), ink) for each in (f"{key.title}  ", low, high))
        return [title, space, low, space, (cover, colours), space, high]
    parts = []
    for name, colour in zip(*key, strict=True):
        parts += [space, space, (_disc(size), colour), (_text(f" {name}", size), ink)]
    return parts


def _name_limits(low: float, high: float) -> tuple[Any, Any]:
    """With as few digits as tell the two apart."""
    if not (math.isfinite(low) and math.isfinite(high)):
        return "", ""
    for digits in range(3, 18):
        names = f"{low:.{digits}g}", f"{high:.{digits}g}"
        if (
            low == high
            or abs(float(names[1]) - float(names[0]) - (high - low)) < abs(high - low) / 20
        ):
            break
    return names


def _channels(colour: Any) -> Array:
    return np.asarray(
        np.asarray(colour, np.int32)[..., None] >> np.array([16, 8, 0], np.int32) & 255
    )


def _blank(size: int, width: int) -> Array:
    return np.zeros((size, width), np.int32)


@functools.lru_cache(maxsize=8)
def _disc(size: int) -> Array:
    y, x = 2 * np.indices((4 * size, 4 * size)) + 1 - 4 * size
    inside = 25 * (x * x + y * y) < 256 * size * size
    return np.asarray(inside.reshape(size, 4, size, 4).sum(axis=(1, 3)) * 255 // 16, np.int32)


def _text(text: str, size: int) -> Array:
    return np.concatenate([_blank(size, 0), *(_letter(each, size) for each in text)], axis=1)


@functools.lru_cache(maxsize=1024)
def _letter(letter: str, size: int) -> Array:
    glyph = _glyphs().get(letter, _glyphs()["?"])
    height, width = glyph.shape
    across = max((2 * width * size + height) // (2 * height), 1)
    return np.asarray(
        _shares(height, size) @ glyph @ _shares(width, across).T // (height * width), np.int32
    )


def _shares(before: int, after: int) -> Array:
    """How much of each old pixel lies in each new one. A row adds up to `before`."""
    old, new = np.arange(before + 1) * after, np.arange(after + 1)[:, None] * before
    return np.asarray(np.maximum(np.minimum(old[1:], new[1:]) - np.maximum(old[:-1], new[:-1]), 0))


@functools.cache
def _glyphs() -> dict[str, Array]:
    from PIL import PngImagePlugin

    with PngImagePlugin.PngImageFile(Path(__file__).with_name("glyphs.png")) as image:
        widths, pixels = json.loads(image.info["widths"]), np.asarray(image)
    return dict(zip(widths, np.hsplit(pixels, np.cumsum([*widths.values()])), strict=False))
