"""What has to be known about LAMMPS's styles, beyond what LAMMPS says of them."""

import math
import re
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from lockstep.apps.md.forces import Cost

_REFUSED = {
    r"reax.*|comb3?|smtbq|coul/(ctip|streitz)": "equilibrates charges over the whole system",
    r".*/(long|msm)\b.*|amoeba|hippo": "needs a long-range solver",
    r".*(coul|dipole|tip4p|thole).*|eff/cut": "needs charges",
    r"bop": "needs ghosts beyond its cutoff",
    r"(hbond|bpm|mesocnt|ox[dr]na2?|srp|hybrid/molecular)\b.*|list|e3b": "needs bonds",
    r"([emt]?dpd|brownian|lubricateU?|gran|granular|sph|sdpd|dsmc)\b.*": "needs velocities",
    r".*/(omp|gpu|kk|intel)\b.*": "uses threads or a GPU, and a task has one core",
}

# With energies, on one core of an EPYC. They size the cells, so a change moves last digits.
_PAIR = Cost(3e-7, 4e-8)
_COSTS = {
    r"sw.*|vashishta.*|edip.*|nb3b.*": Cost(1e-6, 1e-7),
    r"tersoff.*|gw.*|extep|polymorphic|threebody/table|atm": Cost(1e-6, 5e-7),
    r"eam.*|local/density": Cost(5e-7, 8e-8),
    r"adp|eim": Cost(1e-6, 3e-7),
    r"meam.*": Cost(2e-6, 1e-6),
    r"rebo.*|lcbop": Cost(5e-6, 1e-7),
    r"airebo.*|uf3|agni": Cost(5e-6, 4e-7),
    r"ilp/.*|kolmogorov/.*|drip|aip/.*|saip/.*": Cost(5e-6, 3e-7),
    r"pod": Cost(1e-5, 2.5e-6),
    r"pace.*|quip|kim|hdnnp|rann|mgpt|deepmd|mace|nequip|allegro": Cost(5e-5, 4e-6),
}
_BISPECTRUM = Cost(5e-5, 4e-6)  # Of SNAP with twojmax 6 and one element.
_BY_BATCHES = r"mliap|quip|kim|hdnnp|rann|mgpt|python|deepmd|mace|nequip|allegro|e3gnn.*|grace.*"
_C_MAX = 2.8  # MEAM's default.
_PARAMETERS_BYTES_MAX = 1 << 20


def refusal(words: Iterable[str]) -> str | None:
    """Why `md` cannot run the arguments of a `pair_style` command, as far as the names tell."""
    for word in words:
        for pattern, reason in _REFUSED.items():
            if re.fullmatch(pattern, word):
                return f"{word} {reason}"
    return None


def cost(words: Iterable[str], files: Iterable[Path], replaced: Mapping[str, Cost] = {}) -> Cost:
    words, text = list(words), _parameters(files)
    parts = [replaced[word] for word in words if word in replaced]
    words = [word for word in words if word not in replaced]
    parts += [_PAIR] * bool(words or not parts)
    for word in words:
        parts += [each for pattern, each in _COSTS.items() if re.fullmatch(pattern, word)]
        if word in ("snap", "mliap"):
            # The expansion has about J^3 terms for each neighbour, and J^7 for each atom.
            size = (max(_values(r"twojmax\s", text), default=6) + 2) / 8
            elements = 2 if any(_values(r"chemflag\s", text)) else 1
            atom_s = _BISPECTRUM.atom_s * math.prod([size] * 6) * elements * elements
            parts.append(Cost(atom_s, _BISPECTRUM.pair_s * size * size * size))
    return Cost(*map(math.fsum, zip(*parts, strict=True)))


def takes_many_at_once(words: Iterable[str]) -> bool:
    """Whether a call costs much whatever its number of atoms, since it enters another library."""
    return any(re.fullmatch(_BY_BATCHES, word) for word in words)


def count_embedding(words: Iterable[str]) -> int:
    """How many of the styles are a pair term plus an embedding energy: see shim.cpp."""
    return sum(bool(re.fullmatch(r"eam(/alloy|/fs)?(/opt)?|adp|meam(/ms)?", w)) for w in words)


def reach(words: Iterable[str], files: Iterable[Path]) -> float:
    """In cutoffs: how far away an atom can matter. One beyond it can screen a pair of MEAM."""
    if not {"meam", "meam/c", "meam/ms"}.intersection(words):
        return 1.0
    limits = [_C_MAX, *_values(r"Cmax\s*\([\d,\s]*\)\s*=", _parameters(files))]
    return max(each / (2 * math.sqrt(each - 1)) for each in limits if each > 1)


def shift(words: Sequence[str]) -> float:
    """How far a negative `shift` takes Tersoff's styles beyond the cutoff that they report."""
    return max([0.0, *(-each for each in _values(r".*\btersoff\S* shift\s", " ".join(words)))])


def _parameters(files: Iterable[Path]) -> str:
    short = [path for path in files if path.stat().st_size <= _PARAMETERS_BYTES_MAX]
    return "\n".join(path.read_text("latin-1") for path in short)


def _values(key: str, text: str) -> list[float]:
    number = r"[+-]?(?:\d+\.?\d*|\.\d+)(?:[eE][+-]?\d+)?"
    return [float(each) for each in re.findall(rf"^\s*{key}\s*({number})", text, re.MULTILINE)]
