"""The angular-dependent potential (Mishin et al., Acta Mater. 53, 4029), from LAMMPS's files.

Without its dipoles and quadrupoles it is the embedded-atom method. An atom's whole energy is
computed where the atom is owned, so unlike `forces.eam` this needs no exchange of densities.
"""

import numpy as np

from lockstep.apps.atoms.formats.text import reading
from lockstep.apps.kernels import simd
from lockstep.apps.kernels.kernel import In2, In3, In4, IndicesIn, Kernel, Out2, Reals
from lockstep.apps.md.forces import Cost, eam_files, pairwise, splines
from lockstep.apps.md.forces.pair_style.engine import Part
from lockstep.apps.md.forces.vectorised import lanes
from lockstep.apps.md.forces.vectorised.lanes import KIND, PER_R, UNIT, R, dot, get, put

EXCESS = -2
"""A spare column of a tally: by how much an atom's density exceeds the table."""

_DENSITY, _PAIR, _DIPOLE, _QUADRUPOLE = range(0, 16, 4)
# What is kept for each neighbour. A function's slope with the distance follows its value.
_RISE, _PUSH, _U, _W, _KEPT = (lanes.KEPT + each for each in (0, 1, 2, 4, 6))


def read(part: Part) -> tuple[eam_files.Tables, list[int], list[Reals]]:
    """The style's tables, each type's place in them, and any angular functions."""
    if part.name.removesuffix("/opt") == "eam":  # It has a file for each type.
        own = [row[at] for at, row in enumerate(part.arguments)]
        names = [(each or max(own))[0] for each in own]
        files = [eam_files.read_file(part.files[name], name) for name in names]
        return eam_files.combine(files), [*range(len(names))], []
    with reading(part.files[part.words[0]], part.words[0]) as text:
        tables, angular = eam_files.read_setfl(text, "/fs" in part.name, 2 * (part.name == "adp"))
    chosen = [tables.elements.index(w) if w in tables.elements else 0 for w in part.labels]
    return tables, chosen, angular


class AngularDependent:
    def __init__(self, part: Part) -> None:
        is_angular = part.name == "adp"
        tables, chosen, angular = read(part)
        functions = (tables.density.swapaxes(0, 1), tables.pair, *angular)
        cubics = [splines.through(each[np.ix_(chosen, chosen)]) for each in functions]
        embedding = splines.through(tables.embedding[chosen][None]).copy()
        grid = (1 / tables.dr, 1 / tables.drho, np.inf if is_angular else tables.rho_max)
        self.kernel, self.tables = _add, (np.concatenate(cubics, axis=-1).copy(), embedding, *grid)
        self.cutoffs = np.full(part.pairs.shape, tables.cutoff)
        self.cost = Cost(1e-7, 4e-8 if is_angular else 2e-8)


@Kernel
def _add(
    firsts: IndicesIn, others: IndicesIn, out: Out2, points: In2, limits: In3, rounder: float,
    cubics: In4, embedding: In4, per_dr: float, per_drho: float, rho_max: float,
) -> None:  # fmt: skip
    heads, table = lanes.batches(firsts, others, points, limits, 1, cubics)
    kept, is_angular = lanes.room_for(heads, _KEPT, cubics), cubics.shape[3] > _DIPOLE
    for batch in range(len(heads) - 1):
        kind, end = lanes.begin(points, heads, table, batch, kept, _KEPT)
        rho = own = zero = simd.doubles(0.0)
        dipole = x_row = y_row = z_row = (zero, zero, zero)
        for j in range(0, end, _KEPT):
            r, per_r, real = get(kept, j + R), get(kept, j + PER_R), get(kept, j + lanes.REAL)
            rows, t = splines.locate(cubics, r * per_dr, kind, get(kept, j + KIND))
            density, rise = splines.value(cubics, _DENSITY, rows, t)
            product, slope = splines.value(cubics, _PAIR, rows, t)
            half = 0.5 * real * per_r  # The neighbour has the pair's other half.
            rho, own = simd.fma(density, real, rho), simd.fma(product, half, own)
            put(kept, j + _RISE, rise * per_dr)
            put(kept, j + _PUSH, half * (product * per_r - slope * per_dr))
            if is_angular:
                apart = lanes.scaled(lanes.get_three(kept, j + UNIT), r)
                for at, first in ((j + _U, _DIPOLE), (j + _W, _QUADRUPOLE)):
                    value, slope = splines.value(cubics, first, rows, t)
                    put(kept, at, value * real)
                    put(kept, at + 1, slope * per_dr)
                dipole, w = lanes.plus_scaled(dipole, apart, get(kept, j + _U)), get(kept, j + _W)
                x_row = lanes.plus_scaled(x_row, apart, w * apart[0])
                y_row = lanes.plus_scaled(y_row, apart, w * apart[1])
                z_row = lanes.plus_scaled(z_row, apart, w * apart[2])
        third = (x_row[0] + y_row[1] + z_row[2]) / 3
        x_row, y_row = (x_row[0] - third, *x_row[1:]), (y_row[0], y_row[1] - third, y_row[2])
        z_row = (z_row[0], z_row[1], z_row[2] - third)
        squares = dot(dipole, dipole) + dot(x_row, x_row) + dot(y_row, y_row) + dot(z_row, z_row)
        rows, t = splines.locate(embedding, rho * per_drho, 0.0, simd.doubles(kind))
        value, slope = splines.value(embedding, 0, rows, t)
        slope = slope * per_drho
        excess = simd.maximum(rho - rho_max, 0.0)
        own = own + value + slope * excess + 0.5 * squares
        if pairwise.is_tallying(out):
            first, far, width = heads[batch] * lanes.WIDTH, len(out) - 1, out.shape[1]
            simd.add_to_rows(out, width - 4, width, table, first, far, 0, zero, zero, excess, zero)
        for j in range(0, end, _KEPT):
            unit = lanes.get_three(kept, j + UNIT)
            push = get(kept, j + _PUSH) - slope * get(kept, j + _RISE)
            if is_angular:
                r, turned = get(kept, j + R), (dot(x_row, unit), dot(y_row, unit), dot(z_row, unit))
                push = push - r * get(kept, j + _U + 1) * dot(dipole, unit)
                push = push - r * r * get(kept, j + _W + 1) * dot(turned, unit)
                lanes.push(kept, j, dipole, 0 - get(kept, j + _U))
                lanes.push(kept, j, turned, -2 * r * get(kept, j + _W))
            lanes.push(kept, j, unit, push)
        lanes.end(heads, table, batch, kept, _KEPT, own, out, rounder)
