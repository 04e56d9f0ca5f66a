"""Makes a movie from an output folder's frames."""

import itertools
import math
import re
import shutil
import subprocess
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import numpy as np
from PIL import Image

from lockstep.errors import LockstepError

GIF_PIXELS_MAX = 500_000_000
"""A GIF is made in memory, at a byte a pixel."""
_CODECS = {
    ".mp4": ["-c:v", "libx264", "-crf", "18", "-movflags", "+faststart"],
    ".webm": ["-c:v", "libvpx-vp9", "-crf", "24", "-b:v", "0"],
}


def make_movie(
    folder: Path, target: Path | None = None, name: str | None = None, fps: int = 15, every: int = 1
) -> tuple[Path, int]:
    """Returns the movie and its number of frames. The default is MP4, or without ffmpeg a GIF."""
    name, frames = _series(folder, name)
    target = target or folder / f"{name}{'.mp4' if shutil.which('ffmpeg') else '.gif'}"
    frames = frames[::every]
    suffix = target.suffix.lower()
    if suffix not in (".gif", *_CODECS):
        raise LockstepError(f"a movie's name ends in .mp4, .webm or .gif, unlike {target.name}")
    with tempfile.TemporaryDirectory(prefix=".movie-", dir=target.parent) as scratch:
        draft = Path(scratch) / f"draft{suffix}"
        (_write_gif if suffix == ".gif" else _encode)(frames, draft.absolute(), fps)
        draft.replace(target)
    return target, len(frames)


def _series(folder: Path, name: str | None) -> tuple[str, list[Path]]:
    series = defaultdict(list)
    for path in (folder / "frames").glob("*"):
        if parts := re.fullmatch(r"([^.].*)-(\d+)\.(png|jpe?g)", path.name):  # Not hidden.
            series[parts[1]].append((int(parts[2]), path))
    if not series:
        raise LockstepError(f"{folder} has no frames")
    if name is None and len(series) == 1:
        [name] = series
    if name is None or name not in series:
        raise LockstepError(f"choose one of the images with --name: {', '.join(sorted(series))}")
    return name, [path for _, path in sorted(series[name])]


def _images(frames: list[Path]) -> Iterator[Image.Image]:
    """All in the size of the first, which a corrected program may not have kept."""
    size = None
    for path in frames:
        try:
            with Image.open(path) as image:
                size = size or image.size
                picture = _flat(image).resize(size)
        except OSError as error:
            raise LockstepError(f"{path} is not a readable image: {error}") from None
        yield picture


def _flat(image: Image.Image) -> Image.Image:
    """With eight bits a colour, and on white, as a browser shows it."""
    if image.mode.startswith("I"):  # Pillow would clip sixteen bits at 255.
        image = Image.fromarray((np.asarray(image) >> 8).astype(np.uint8))
    if image.mode != "RGB" or "transparency" in image.info:
        image = Image.alpha_composite(Image.new("RGBA", image.size, "white"), image.convert("RGBA"))
    return image.convert("RGB")


def _write_gif(frames: list[Path], target: Path, fps: int) -> None:
    images = (each.quantize(method=Image.Quantize.FASTOCTREE) for each in _images(frames))
    first = next(images)
    if (pixels := first.width * first.height * len(frames)) > GIF_PIXELS_MAX:
        raise LockstepError(
            f"{len(frames):,} frames are too many for a GIF: install ffmpeg for an MP4, "
            f"or keep one in {math.ceil(pixels / GIF_PIXELS_MAX)} with --every"
        )
    ends_ms = (10 * round(100 * at / fps) for at in range(len(frames) + 1))  # It counts hundredths.
    durations = [end - start for start, end in itertools.pairwise(ends_ms)]
    first.save(target, save_all=True, append_images=images, duration=durations, loop=0)


def _encode(frames: list[Path], target: Path, fps: int) -> None:
    if not (ffmpeg := shutil.which("ffmpeg")):
        raise LockstepError(f"a {target.suffix} file needs ffmpeg: install it, or ask for a .gif")
    width, height = next(_images(frames)).size
    command = [ffmpeg, "-v", "error", "-f", "rawvideo", "-pix_fmt", "rgb24"]
    command += ["-s", f"{width}x{height}", "-r", str(fps), "-i", "-", *_CODECS[target.suffix]]
    command += ["-vf", "pad=ceil(iw/2)*2:ceil(ih/2)*2", "-pix_fmt", "yuv420p", str(target)]
    with suppress(BrokenPipeError), subprocess.Popen(command, stdin=subprocess.PIPE) as encoder:
        assert encoder.stdin
        encoder.stdin.writelines(image.tobytes() for image in _images(frames))
    if encoder.wait():
        raise LockstepError(f"ffmpeg failed with status {encoder.returncode}")
