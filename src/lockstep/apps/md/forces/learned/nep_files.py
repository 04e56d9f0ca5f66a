"""Reads GPUMD's `nep.txt`, both with a `format_version` and as it was before."""

import re
from pathlib import Path
from typing import NamedTuple

import numpy as np

from lockstep.apps.atoms import periodic_table
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.forces.learned import texts
from lockstep.apps.md.forces.learned.model import Element, Network, Unsupported

# The degrees of the further invariants that `l_max` can switch on.
_FURTHER = ((2, 2, 2), (1, 1, 1, 1), (1, 1, 2), (1, 2, 3), (2, 3, 3), (1, 3, 4))
_KEYS = {"cutoff", "n_max", "basis_size", "l_max", "ann"}
# In pm: Pyykkö and Atsumi, Chem. Eur. J. 15, 186 (2009), with metals a tenth smaller, as in DFT-D3.
_RADII = """
32 46 120 94 77 75 71 63 64 67 140 125 113 104 110 102 99 96 176 154 133 122 121 110 107 104 100 99
101 109 112 109 115 110 114 117 189 167 147 139 132 124 115 113 113 108 115 123 128 126 126 123 132
131 209 176 162 147 158 157 156 155 151 152 151 150 149 149 148 153 146 137 131 123 118 116 111 112
113 132 130 130 136 131 138 142 201 181 167 158 152 153 154 155
""".split()  # noqa: SIM905


class Contents(NamedTuple):
    """The angular basis comes before the radial one."""

    elements: list[Element]
    invariants: list[tuple[int, ...]]
    """The degrees of each."""
    cutoffs: Reals
    """For each basis and two elements."""
    mixing: list[Reals]
    """For each basis: by centre, neighbour, function and term."""
    repulsions: Reals | None
    """For each two elements: the inner and outer cutoff, and any screening of their own."""


class _Text(NamedTuple):
    generation: int
    names: list[str]
    keys: dict[str, list[float]]
    numbers: Reals
    lengths: list[int] | None = None
    """Of its blocks, which only a file with a `format_version` has."""

    def require(self, key: str, is_known: object) -> None:
        if not is_known:
            words = " ".join(f"{each:g}" for each in self.keys[key])
            raise Unsupported(f"the line '{key} {words}'")


def read(path: Path) -> Contents:
    [kind, count, *names], *lines = filter(
        None, map(str.split, texts.read_numbers(path).split("\n"))
    )
    is_new = any(line[0].lower() == "format_version" for line in lines) and kind == "nep"
    text = _versioned(names, lines) if is_new else _unversioned(kind, names, lines)
    keys, kinds = text.keys, len(names)
    if not kinds == int(count) == len({*names}):
        raise ValueError(f"it does not name {count} elements")
    if not np.isfinite([*text.numbers, *(x for each in keys.values() for x in each)]).all():
        raise ValueError("a number is not finite")
    for key in ("n_max", "basis_size", "ann"):
        text.require(key, len(keys[key]) == 2 and all(x in range(1 << 16) for x in keys[key]))
    text.require("ann", keys["ann"][0] and not keys["ann"][1])
    ns, ks = ([int(x) + 1 for x in keys[key][::-1]] for key in ("n_max", "basis_size"))
    invariants, cutoffs, neurons = _invariants(text), _cutoffs(text), int(keys["ann"][0])
    inputs = ns[1] + ns[0] * len(invariants)

    # NEP3 has one network for all elements, and NEP5 a further bias in each.
    own, width = kinds if text.generation > 3 else 1, neurons * (inputs + 2) + text.generation // 5
    sizes = [own * width, 1, *(kinds * kinds * ns[at] * ks[at] for at in (1, 0)), inputs]
    spare = 5 * kinds * (kinds + 1) * (keys.get("zbl") == [0, 0])
    blocks = [sum(sizes) - inputs, inputs, spare]
    if len(text.numbers) != sum(blocks) or text.lengths not in (None, blocks):
        raise ValueError(f"it has {len(text.numbers)} parameters in place of {sum(blocks)}")
    networks, [bias], radial, angular, scales, screenings = np.split(text.numbers, np.cumsum(sizes))
    mixing = [
        each.reshape(kinds, kinds, n, k)
        if is_new
        else each.reshape(n, k, kinds, kinds).transpose(2, 3, 0, 1)
        for each, n, k in zip((angular, radial), ns, ks, strict=True)
    ]
    elements, references = [], keys.get("energy_reference", [0.0] * kinds)
    for name, row, reference in zip(
        names, np.resize(networks, (kinds, width)), references, strict=True
    ):
        weights, biases, outputs, more = np.split(row, neurons * np.arange(inputs, inputs + 3))
        network = Network(weights.reshape(neurons, inputs) * scales, biases, outputs)
        elements.append(Element(name, float(reference - bias - more.sum()), (), network=network))
    repulsions = _repulsions(text, screenings, cutoffs[0]) if "zbl" in keys else None
    return Contents(elements, invariants, cutoffs, mixing, repulsions)


def _unversioned(kind: str, names: list[str], lines: list[list[str]]) -> _Text:
    if not (found := re.fullmatch("nep([345])(_zbl)?", kind)):
        raise Unsupported(f"the model {kind}")
    keys = _keys([line for line in lines if len(line) > 1], _KEYS | {"zbl"} if found[2] else _KEYS)
    numbers = np.array([line[0] for line in lines if len(line) == 1], float)
    return _Text(int(found[1]), names, keys, numbers)


def _versioned(names: list[str], lines: list[list[str]]) -> _Text:
    fields: list[list[str]] = []
    blocks: dict[str, tuple[int, list[str]]] = {}
    rest = iter(lines)
    for first, *words in rest:
        if first != "@":
            fields.append([first.lower(), *words])
            continue
        (name, count), numbers = words, list[str]()
        while len(numbers) < int(count) and (line := next(rest, None)):
            numbers += line
        if len(numbers) != int(count) or name.lower() in blocks:
            raise ValueError(f"its block {name} does not have {count} numbers, once")
        blocks[name.lower()] = len(numbers), numbers
    for known in (["format_version", "1"], ["model", "nep"]):
        if (given := [each for each in fields if each[0] == known[0]]) != [known]:
            raise Unsupported(f"the {known[0]} {' '.join(x for each in given for x in each[1:])}")
        fields.remove(known)
    ordered = [blocks.pop(name, (0, [])) for name in ("parameters", "q_scaler", "zbl_parameters")]
    for name in blocks:
        raise Unsupported(f"the block {name}")
    keys = _keys(fields, _KEYS | {"energy_reference"} | {"zbl"} & {each[0] for each in fields})
    values = np.array([x for _, each in ordered for x in each], float)
    return _Text(4, names, keys, values, [count for count, _ in ordered])


def _keys(lines: list[list[str]], known: set[str]) -> dict[str, list[float]]:
    for key, *values in lines:
        if key.lower() not in known:
            raise Unsupported(f"the line '{key} {' '.join(values)}'")
    if sorted(key.lower() for key, *_ in lines) != sorted(known):
        raise ValueError(f"it does not have one line each for {', '.join(sorted(known))}")
    return {key.lower(): [*map(float, values)] for key, *values in lines}


def _invariants(text: _Text) -> list[tuple[int, ...]]:
    top, *flags = text.keys["l_max"]
    further = [degrees for degrees, flag in zip(_FURTHER, flags, strict=False) if flag]
    are_flags = (
        2 <= len(flags) <= len(_FURTHER) and {*flags[1:]} <= {0, 1} and flags[0] in (0, 1, 2)
    )
    text.require("l_max", are_flags and top in range(max([1, *map(max, further)]), 9))
    # GPUMD 5.3 always writes four flags, none of them 2, and its last is for the invariant 1122.
    if text.lengths is None and flags[0] < 2 and flags[3:4] == [1] and (flags[0] or not flags[4:]):
        later = [top, 2 * flags[0], *flags[1:4], *(flags[4:] or [0])]
        words = " ".join(f"{each:g}" for each in later)
        raise Unsupported(
            "a fifth number of l_max that means the invariant 1122 in GPUMD 5.3, and 123 later "
            f"(for 123, write 'l_max {words}')"
        )
    return [(degree, degree) for degree in range(1, int(top) + 1)] + further


def _cutoffs(text: _Text) -> Reals:
    """Two numbers of neighbours may follow them, and in older files three typewise factors."""
    given, kinds = text.keys["cutoff"], len(text.names)
    text.require("cutoff", len(given) in (2, 4, 2 * kinds + 2) or _factors(text))
    given = given[: 2 * kinds if len(given) == 2 * kinds + 2 else 2]
    radial, angular = (np.add.outer(each, each) / 2 for each in np.resize(given, (kinds, 2)).T)
    if factors := _factors(text):
        radial, angular = _typewise(text, radial, factors[0]), _typewise(text, angular, factors[1])
    text.require("cutoff", ((angular > 0) & (angular <= radial)).all())
    return np.array([angular, radial])


def _factors(text: _Text) -> list[float]:
    """For the radial, the angular and the nuclear cutoff. A negative one is not in use."""
    factors = text.keys["cutoff"][4:]
    is_known = len(factors) == 3 and all(factors) and (factors[0] > 0) == (factors[1] > 0)
    return factors * (is_known and text.lengths is None)


def _typewise(text: _Text, cutoff: Reals, factor: float) -> Reals:
    """The format has four thirds of each radius, to six digits."""
    if factor < 0:
        return cutoff
    radii = [int(_RADII[periodic_table.number_of(name) - 1]) / 75 for name in text.names]
    radii = [float(f"{each:.6g}") for each in radii]
    return np.asarray(np.minimum(np.add.outer(radii, radii) * factor, cutoff))


def _repulsions(text: _Text, screenings: Reals, reach: Reals) -> Reals:
    given, kinds, older = text.keys["zbl"], len(text.names), _factors(text)[2:]
    text.require("zbl", len(given) == 2 or (len(given) == 3 and given[2] > 0 and not older))
    table = np.tile(given[:2], (kinds, kinds, 1))
    if len(screenings):
        table, (rows, columns) = np.zeros((kinds, kinds, 10)), np.triu_indices(kinds)
        table[rows, columns] = table[columns, rows] = screenings.reshape(-1, 10)
    elif (factor := max([-1, *given[2:], *older])) > 0:
        table[..., 1] = _typewise(text, table[..., 1], factor)
        table[..., 0] = table[..., 1] / 2 if older else 0
    inner, outer = table[..., 0], table[..., 1]
    text.require("zbl", ((inner >= 0) & (inner < outer) & (outer <= reach)).all())
    return table
