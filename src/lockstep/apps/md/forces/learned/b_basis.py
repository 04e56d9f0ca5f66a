"""Reads the `.yaml` files of pacemaker, which have one weight for each invariant of the *B-basis*:
Bochkarev and others, Phys. Rev. Materials 6, 013804 (2022).

They become the entries of a `.yace` file, in which `ace_files` finds what is wrong or unknown.
"""

import collections
import functools
import itertools
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.md.forces.learned import ace_files, harmonics, texts
from lockstep.apps.md.forces.learned.ace import Ace, Function
from lockstep.apps.md.forces.learned.model import Unsupported

# A block's keys, with their names in a `.yace` file.
_OF_ELEMENTS = {"ndensityi": "ndensity", "npoti": "npoti", "parameters": "FS_parameters"}
_OF_ELEMENTS |= {"rho_core_cut": "rho_core_cutoff", "drho_core_cut": "drho_core_cutoff"}
_OF_BONDS = {"nradmaxi": "nradmax", "lmaxi": "lmax", "nradbaseij": "nradbasemax"}
_OF_BONDS |= {"rcutij": "rcut", "dcutij": "dcut", "r_in": "rcut_in", "delta_in": "dcut_in"}
_OF_BONDS |= {"radbase": "radbasename", "core-repulsion": "core-repulsion"}
_OF_BONDS |= {key: key for key in ("radparameters", "radcoefficients", "inner_cutoff_type")}
_BLOCK_KEYS = " ".join([*_OF_ELEMENTS, *_OF_BONDS, "speciesblock nbody NameOfCutoffFunctionij"])
_KEYS_OF_MORE = "speciesblock nbody core-repulsion rho_core_cut drho_core_cut"  # Three are idle.
_USUAL_LIMITS = {"rho_core_cutoff": 100_000, "drho_core_cutoff": 250}
_RANK_MAX = 6


def read(path: Path) -> Ace:
    given = ace_files.parse(texts.read(path))
    ace_files.refuse_others(given, "global species metadata auxdata")
    ace_files.refuse_others(given.get("global", ()), "DeltaSplineBins")
    blocks = {(*each["speciesblock"].split(),): each for each in given["species"]}
    if len(blocks) < len(given["species"]):
        raise Unsupported("a speciesblock that comes twice")
    names = sorted(key[0] for key in blocks if len(key) == 1)
    invariants: list[dict[Any, Function]] = [{} for _ in names]
    weights: list[dict[Any, Any]] = [collections.defaultdict(list) for _ in names]
    for key, block in blocks.items():
        ace_files.refuse_others(block, _BLOCK_KEYS if len(key) <= 2 else _KEYS_OF_MORE)
        for entry in block.get("nbody") or ():
            centre, inner, invariant = _invariant(entry, names)
            if (place := (len(invariant.ns), *invariant[:3], inner)) in invariants[centre]:
                raise Unsupported(f"a function {entry['type']} that comes twice")
            invariants[centre][place] = invariant
            weights[centre][invariant[:3]].append((invariant, np.array(entry["c"], float).ravel()))
    entries: dict[str, Any] = {"elements": names, "E0": [0] * len(names)}
    entries |= {"embeddings": {}, "bonds": {}, "functions": {}}
    for centre, name in enumerate(names):
        entries["embeddings"][str(centre)] = _USUAL_LIMITS | _renamed(blocks[name,], _OF_ELEMENTS)
        entries["functions"][str(centre)] = [_sum(centre, x) for x in weights[centre].values()]
        for other, label in enumerate(names):
            entries["bonds"][str(centre), str(other)] = _bond(blocks, name, label)
    ordered = [[each[place] for place in sorted(each)] for each in invariants]
    return ace_files.model_of(entries, ordered)


def _renamed(block: Mapping[str, Any], names: Mapping[str, str]) -> dict[str, Any]:
    return {names[key]: value for key, value in block.items() if key in names}


def _bond(blocks: Mapping[tuple[str, ...], Any], one: str, other: str) -> dict[str, Any]:
    """Either order of two elements may describe their bond."""
    keys = [(one,)] if one == other else [(one, other), (other, one)]
    found = [bond for key in keys if (bond := _renamed(blocks.get(key, {}), _OF_BONDS))]
    if not found or found[0] != found[-1]:
        raise Unsupported(f"a file without one description of the bond {one} {other}")
    bond = found[0]
    bond["prehc"], bond["lambdahc"] = bond.pop("core-repulsion", (0, 0))
    shape = int(bond["nradbasemax"]), int(bond["nradmax"]), int(bond["lmax"]) + 1
    if np.ndim(bond["radcoefficients"]) == 1:  # An older form, in another order.
        bond["radcoefficients"] = np.reshape(bond["radcoefficients"], shape).transpose(1, 2, 0)
    return bond


def _invariant(entry: Mapping[str, Any], names: list[str]) -> tuple[int, Any, Function]:
    ace_files.refuse_others(entry, "type nr nl lint c")
    centre, *others = map(names.index, entry["type"].split())
    ns, degrees, inner = ((*map(int, entry.get(key, ())),) for key in ("nr", "nl", "lint"))
    is_whole = len(ns) == len(degrees) == len(others) and len(inner) == max(len(ns) - 2, 0)
    if not is_whole or len(ns) > _RANK_MAX or sum(degrees) % 2 or not _couple(degrees, inner):
        raise Unsupported(f"the function {entry['type']} with nl {degrees} and lint {inner}")
    orders, weights = _products(degrees, inner)
    return centre, inner, Function((*others,), ns, degrees, orders, weights)


@functools.cache
def _couple(degrees: tuple[int, ...], inner: tuple[int, ...]) -> dict[tuple[int, ...], float]:
    """The weight of each product's orders. Neighbours are coupled in twos, level by level."""
    later = iter((*inner, 0))
    level: list[Any] = [(each, {(m,): 1.0 for m in range(-each, each + 1)}) for each in degrees]
    while len(level) > 1:
        twos = zip(level[::2], level[1::2], strict=False)
        level = [_join(*each, next(later)) for each in twos] + level[len(level) & ~1 :]
    [(degree, weights)] = level
    return {} if degree else weights


def _join(one: tuple[int, Any], other: tuple[int, Any], degree: int) -> tuple[int, Any]:
    joined = {}
    for (a, x), (b, y) in itertools.product(one[1].items(), other[1].items()):
        if weight := harmonics.clebsch_gordan(one[0], other[0], degree, sum(a), sum(b)):
            joined[a + b] = x * y * weight
    return degree, joined


@functools.cache
def _products(degrees: tuple[int, ...], inner: tuple[int, ...]) -> tuple[Array, Reals]:
    """Opposite orders give the conjugate product, so one of the two stands for both."""
    zero = (0,) * len(degrees)
    half = {ms: w * (1 + (ms > zero)) for ms, w in _couple(degrees, inner).items() if ms >= zero}
    return np.array([*half]), np.array([*half.values()])[:, None]


def _sum(centre: int, weighted: list[tuple[Function, Reals]]) -> dict[str, Any]:
    """Of invariants that differ only in their coupling."""
    total: dict[tuple[int, ...], Any] = {}
    for invariant, weights in weighted:
        for ms, row in zip(invariant.orders.tolist(), invariant.coefficients, strict=True):
            total[(*ms,)] = total.get((*ms,), 0) + row * weights
    (elements, ns, degrees, *_), densities = weighted[0][0], {len(x) for _, x in weighted}
    if len(densities) > 1:
        raise ValueError(f"the functions with nr = {[*ns]} differ in the length of c")
    sizes = {"mu0": centre, "rank": len(ns), "ndensity": min(densities), "num_ms_combs": len(total)}
    factors = {"mus": elements, "ns": ns, "ls": degrees}
    return {**sizes, **factors, "ms_combs": [*total], "ctildes": [*total.values()]}
