"""Reads the `.yace` files of pacemaker and FitSNAP, and the older `.ace` files.

A key that is not known here may change the energy, so a file with one is `Unsupported`.
"""

import itertools
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import yaml

from lockstep.apps.atoms import periodic_table
from lockstep.apps.md.forces.learned import texts
from lockstep.apps.md.forces.learned.ace import Ace, Function, terms_for
from lockstep.apps.md.forces.learned.model import Bond, Core, Element, Family, Unsupported

_FAMILIES = {
    "ChebPow": Family.CHEB_POW,
    "ChebExpCos": Family.CHEB_EXP_COS,
    "ChebLinear": Family.CHEB_LINEAR,
    "SBessel": Family.BESSEL,
}
_CORES = {"density": Core.DENSITY, "distance": Core.DISTANCE, "zbl": Core.ZBL}
_IS_SHIFTED = {"FinnisSinclair": False, "FinnisSinclairShiftedScaled": True}
_FILE_KEYS = "elements E0 deltaSplineBins embeddings bonds functions lmax metadata"
_EMBEDDING_KEYS = "ndensity FS_parameters npoti rho_core_cutoff drho_core_cutoff"
_BOND_KEYS = (
    "nradmax lmax nradbasemax radbasename radparameters radcoefficients prehc lambdahc rcut dcut "
    "rcut_in dcut_in inner_cutoff_type"
)
_FUNCTION_KEYS = "mu0 rank ndensity num_ms_combs mus ns ls ms_combs ctildes"


def read(path: Path) -> Ace:
    text = texts.read(path)
    is_old = re.search(r"^\s*nelements=", text, re.MULTILINE)
    return model_of(_of_old_format(texts.read_numbers(path)) if is_old else parse(text))


def parse(text: str) -> Any:
    try:
        return _plain(yaml.compose(text, getattr(yaml, "CBaseLoader", yaml.BaseLoader)))
    except yaml.YAMLError as error:
        raise ValueError(" ".join(str(error).split())) from None


def _plain(node: Any) -> Any:
    """With texts for numbers, and tuples for the lists that are keys."""
    if isinstance(node, yaml.MappingNode):
        return {_plain(key): _plain(value) for key, value in node.value}
    return (*map(_plain, node.value),) if isinstance(node, yaml.SequenceNode) else node.value


def _of_old_format(text: str) -> dict[str, Any]:
    head, *blocks = text.split("ctilde_basis_func:")

    def words(pattern: str, within: str = head) -> list[str]:
        if not (found := re.search(pattern, within)):
            raise KeyError(re.sub(r"\\b|[\[=:(].*", "", pattern))
        return found[1].split()

    def numbers(key: str) -> list[str]:
        return words(rf"\b{key}[=:]((?:\s*[-+]?[\d.]+(?:[eE][-+]?\d+)?(?!\S| FS))*)")

    if numbers("nelements") != ["1"]:
        raise Unsupported("an .ace file with several elements (convert it to .yace)")
    if unknown := re.search(r"inner.cutoff|cut_in", head):
        raise Unsupported(f"an .ace file with {unknown[0]} (convert it to .yace)")
    k, n, top = (int(*numbers(key)) for key in ("nradbase", "nradmax", "lmax"))
    bond: dict[str, Any] = {"nradmax": n, "lmax": top, "nradbasemax": k}
    bond["radcoefficients"] = np.reshape(numbers("crad"), (k, n, top + 1)).transpose(1, 2, 0)
    bond["prehc"], bond["lambdahc"] = numbers("core repulsion parameters")
    [bond["radbasename"]], bond["radparameters"] = (
        words(r"radbasename=(.*)"),
        numbers("radparameter"),
    )
    [bond["rcut"]], [bond["dcut"]] = numbers("cutoff"), numbers("dcut")
    embedding: dict[str, Any] = {"FS_parameters": numbers("FS parameters")}
    [embedding["npoti"]] = words(r"embedding-function:(.*)")
    [embedding["ndensity"]] = numbers("ndensitymax")
    limits = numbers("core energy-cutoff parameters")
    embedding["rho_core_cutoff"], embedding["drho_core_cutoff"] = limits
    functions = []
    for block in blocks:
        rows = re.findall(r"<([^>]*)>:(.*)", block)
        function: dict[str, Any] = {
            f"{key}s": words(rf"\b{key}=\(([^)]*)\)", block) for key in ("mu", "n", "l")
        }
        function["ms_combs"], function["ctildes"] = (
            [word for row in rows for word in row[column].split()] for column in (0, 1)
        )
        for key, name in (("rank",) * 2, ("mu0",) * 2, ("num_ms_combs", "num_ms")):
            [function[key]] = words(rf"\b{name}=\s*(\d+)", block)
        functions.append(function | {"ndensity": words(r"ndens=(\d+)", block)[0]})
    listed = re.findall(r"total_basis_size(?:_rank1)?:\s*(\d+)", text)
    if sum(map(int, listed)) != len(functions):
        raise ValueError(f"it lists {sum(map(int, listed))} functions and has {len(functions)}")
    return {
        "elements": words(r"\belements:(.*)"),
        "E0": numbers("E0") if "E0" in head else ["0"],
        "embeddings": {"0": embedding},
        "bonds": {("0", "0"): bond},
        "functions": {"0": functions},
    }


def model_of(given: Mapping[str, Any], invariants: Sequence[Sequence[Function]] = ()) -> Ace:
    refuse_others(given, _FILE_KEYS)
    named = enumerate(zip(given["elements"], _finite(given["E0"]).tolist(), strict=True))
    elements = [_element(*each, given["embeddings"][str(at)]) for at, each in named]
    pairs = [*itertools.product(range(len(elements)), repeat=2)]
    entries = {(a, b): given["bonds"][str(a), str(b)] for a, b in pairs}
    bonds = {pair: _bond(entry) for pair, entry in entries.items()}
    mixing = {pair: _mixing(entry) for pair, entry in entries.items()}
    if len({entry.get("inner_cutoff_type", "density") for entry in entries.values()}) > 1:
        raise Unsupported("bonds that differ in their inner_cutoff_type")
    core = _known(_CORES, "inner_cutoff_type", entries[0, 0].get("inner_cutoff_type", "density"))
    for pair, bond in bonds.items() if core is Core.DENSITY else ():  # The basis ends in a step.
        bonds[pair] = bond._replace(inner=max(bond.inner - bond.inner_width, 0), inner_width=0)
    for element in elements if core is Core.ZBL else ():
        periodic_table.number_of(element.name)
    functions: list[list[Function]] = [[] for _ in elements]
    for centre, element in enumerate(elements):
        for entry in given["functions"][str(centre)] or ():
            functions[centre].append(function := _function(entry, centre, len(element.embeddings)))
            for other, n, degree in zip(*function[:3], strict=True):
                ns, degrees, basis = mixing[centre, other].shape
                if not (0 < n <= (ns if len(function.ns) > 1 else basis) and degree < degrees):
                    raise ValueError(f"a function has n = {n} and l = {degree}, unlike its bond")
    return Ace(elements, core, bonds, mixing, functions, invariants)


def _element(name: str, constant: float, given: Mapping[str, Any]) -> Element:
    refuse_others(given, _EMBEDDING_KEYS)
    count, is_shifted = int(given["ndensity"]), _known(_IS_SHIFTED, "npoti", given["npoti"])
    scales = _finite(given["FS_parameters"])[: 2 * count].reshape(count, 2).tolist()
    if any(m <= 0 for _, m in scales):
        raise Unsupported("a power in FS_parameters that is not positive")
    limits = _finite([given["rho_core_cutoff"], given["drho_core_cutoff"]]).tolist()
    return Element(name, constant, [(factor, m) for factor, m in scales], is_shifted, *limits)


def _bond(given: Mapping[str, Any]) -> Bond:
    family = _known(_FAMILIES, "radbasename", given.get("radbasename"))
    refuse_others(given, _BOND_KEYS)
    numbers = [given["rcut"], given["radparameters"][0], given["dcut"]]
    numbers += [given.get("rcut_in", 0), given.get("dcut_in", 0)]
    core = _finite([given["prehc"], given["lambdahc"]]).tolist()
    if given.get("inner_cutoff_type") != "zbl":  # There it is a plain factor.
        core = [*map(abs, core)]
    bond = Bond(
        family, terms_for(family, int(given["nradbasemax"])), *_finite(numbers).tolist(), *core
    )
    if not max(bond.inner, 0) < bond.cutoff:
        raise ValueError(f"a bond has rcut = {bond.cutoff} and rcut_in = {bond.inner}")
    return bond


def _mixing(given: Mapping[str, Any]) -> Any:
    shape = int(given["nradmax"]), int(given["lmax"]) + 1, int(given["nradbasemax"])
    mixing = _finite(given["radcoefficients"])
    if mixing.shape != shape and (mixing.size or shape[0]):
        raise Unsupported(f"radcoefficients of the shape {mixing.shape} in a bond of {shape}")
    return mixing.reshape(shape)


def _function(given: Mapping[str, Any], centre: int, densities: int) -> Function:
    refuse_others(given, _FUNCTION_KEYS)
    rank, products = int(given["rank"]), int(given["num_ms_combs"])
    factors = np.array([given[key] for key in ("mus", "ns", "ls")], int).reshape(3, rank)
    orders = np.array(given["ms_combs"], int).reshape(products, rank)
    is_own = (int(given["mu0"]), int(given["ndensity"])) == (centre, densities)
    is_single = rank > 1 or (products == 1 and not factors[2].any())
    if not (is_own and is_single and (np.abs(orders) <= factors[2]).all()):
        raise ValueError(f"the function with ns = {factors[1].tolist()} contradicts itself")
    coefficients = _finite(given["ctildes"]).reshape(products, densities)
    elements, ns, degrees = factors.tolist()
    return Function(elements, ns, degrees, orders, coefficients)


def _finite(words: Any) -> Any:
    if not np.isfinite(numbers := np.array(words, float)).all():
        raise ValueError("a number is not finite")
    return numbers


def _known(choices: Mapping[str, Any], key: str, value: Any) -> Any:
    if value not in choices:
        raise Unsupported(f"the {key} {value}")
    return choices[value]


def refuse_others(given: Iterable[str], known: str) -> None:
    if unknown := [key for key in given if key not in known.split()]:
        raise Unsupported(f"the key {unknown[0]}")
