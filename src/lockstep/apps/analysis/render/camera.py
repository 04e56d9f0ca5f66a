"""Where the eye is. In camera space x runs right, y down, and z away from the eye."""

import itertools
import math
from typing import NamedTuple

import numpy as np

from lockstep.apps.analysis.settings import AnalysisSettings, value_at
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System, Vector
from lockstep.apps.kernels.kernel import Array

CORNERS = np.array(list(itertools.product((0.0, 1.0), repeat=3)))
_FILL = 0.96  # Of the frame, at zoom 1.


class Camera(NamedTuple):
    width: int
    height: int
    axes: tuple[Vector, Vector, Vector]
    eye: Vector
    focal: float  # Pixels per unit of length: at depth 1, if there is perspective.
    perspective: bool
    centre: tuple[float, float]  # The pixel that the eye looks at.
    near: float  # The box lies between these depths.
    far: float

    def transform(self, points: Array) -> Array:
        """Without a matrix product, whose rounding would depend on how many points there are."""
        x, y, z = (points[..., axis] - self.eye[axis] for axis in range(3))
        return np.stack([x * a + y * b + z * c for a, b, c in self.axes], axis=-1)

    def project(self, points: Array) -> Array:
        """From camera space to pixels."""
        scale = self.focal / points[..., 2:] if self.perspective else self.focal
        pixels: Array = points[..., :2] * scale + self.centre
        return pixels


def drawn_box(system: System) -> Prism:
    """That of a plane is as good as flat."""
    if system.dimensions == 3:
        return system.prism
    (x, y, _), (a, b, _) = system.origin, system.lengths
    return Prism((x, y, 0.0), (a, b, 1e-9 * a), system.tilts)


def aim(system: System, settings: AnalysisSettings, radius: float, step: int = 0) -> Camera:
    """The camera stands outside the box, and at zoom 1 it sees all of it."""
    view, size = settings.camera, np.array([settings.width, settings.height])
    *angles, field_of_view = view.angles(step, system.dimensions)
    azimuth, elevation = map(math.radians, angles)
    # Rounded, because maths libraries disagree about the last digit.
    sin_a, cos_a, sin_e, cos_e, sin_half = (
        round(value, 9)
        for value in (
            *(math.sin(azimuth), math.cos(azimuth), math.sin(elevation), math.cos(elevation)),
            math.sin(math.radians(max(field_of_view, 5) / 2)),
        )
    )
    right = (cos_a, sin_a, 0.0)
    down = (sin_e * sin_a, -sin_e * cos_a, -cos_e)
    forward = (-cos_e * sin_a, cos_e * cos_a, -sin_e)

    prism = drawn_box(system)
    margins = np.multiply(prism.slants, radius)
    corners = prism.tilted(prism.origin - margins + CORNERS * (prism.lengths + 2 * margins))
    target = corners.mean(axis=0) if view.look_at is None else np.array(view.look_at)
    span = math.sqrt(np.square(corners - target).sum(axis=1).max())
    eye = tuple((target - np.multiply(forward, span / sin_half)).tolist())
    axes, perspective = (right, down, forward), field_of_view > 0
    camera = Camera(settings.width, settings.height, axes, eye, 1, perspective, (0, 0), 0, 0)

    seen = camera.transform(corners)
    flat = camera.project(seen)
    low, high = flat.min(axis=0), flat.max(axis=0)
    focal = float((size / (high - low)).min()) * _FILL * value_at(step, view.zoom)
    x, y = (size / 2 - (focal * (low + high) / 2 if view.look_at is None else 0)).tolist()
    near, far = float(seen[:, 2].min()), float(seen[:, 2].max())
    return camera._replace(focal=focal, centre=(x, y), near=near, far=far)
