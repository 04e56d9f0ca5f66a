"""Chooses how many domains lie along each axis, by what their borders cost in a timestep.

Cubes have the fewest ghosts, but 26 partners. Columns have 8, which is better while they are wide
enough to hear of no others.
"""

import functools
import math
from collections.abc import Iterator
from typing import NamedTuple

Shape = tuple[int, ...]

# Core-seconds: for a message, for an atom's row in one, and for a copy of an atom.
_MESSAGE_S, _ROW_S, _COPY_S = 1.2e-5, 8e-9, 3e-8


class Borders(NamedTuple):
    atoms: int
    overlap: float
    """The thickness of the layer whose atoms two adjacent domains both hold."""
    span: float
    """How far apart two domains can be and still be partners."""
    hops: int
    """Between domains, in a timestep."""
    repeated_s: float
    """What cuts that lie one unit of length apart would add to the forces of the whole system."""

    def cost_s(self, shape: Shape, extents: tuple[float, ...]) -> float:
        """Over all domains, if the atoms fill these lengths."""
        around, copies, squares, cuts = 1, 1.0, 1.0, 0.0
        for count, extent in zip(shape, extents, strict=True):
            if count > 1:
                width = extent / count
                more = self.overlap / width
                around *= min(count, 1 + 2 * math.ceil(self.span / width))
                copies, cuts = copies * (1 + more), cuts + 1 / width
                squares *= (1 + more) * (1 + more) + more % 1 * (1 - more % 1)
        messages, rows = math.prod(shape) * (around - 1), self.atoms * (squares - copies)
        hop_s = messages * _MESSAGE_S + rows * _ROW_S
        return self.hops * hop_s + self.atoms * copies * _COPY_S + self.repeated_s * cuts


@functools.lru_cache(maxsize=64)
def best(borders: Borders, extents: tuple[float, ...], coarse: Shape, count: int) -> Shape:
    """Divides each box of a `coarse` grid into `count` domains."""
    shapes = [tuple(a * b for a, b in zip(coarse, each, strict=True)) for each in bricks(count)]
    return min(shapes, key=lambda shape: borders.cost_s(shape, extents))


def bricks(count: int) -> Iterator[Shape]:
    divisors = [each for each in range(count, 0, -1) if count % each == 0]
    for x in divisors:
        yield from ((x, y, count // x // y) for y in divisors if count // x % y == 0)
