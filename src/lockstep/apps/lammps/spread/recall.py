"""Keeps a new LAMMPS from commands that need more than the atoms and the definitions.

It has none of what fixes have summed up, of the run that is going on, or of random streams.
"""

import re
from collections.abc import Iterable, Mapping

from lockstep.apps.lammps.script import unquoted, words_of
from lockstep.apps.lammps.spread.faces import Faces
from lockstep.apps.lammps.spread.fixes import FORCING, Fix, Unfit
from lockstep.apps.lammps.spread.membership import Regions
from lockstep.apps.lammps.spread.vocabulary import Defined

_OF_NEIGHBOURS = {
    "rdf",
    *(f"{name}/atom" for name in ("cna", "centro", "ptm", "ackland", "cnp", "orientorder")),
    *(f"{name}/atom" for name in ("cluster", "entropy", "voronoi", "basal", "ave/sphere", "coord")),
}
_STATELESS = {
    *("temp", "temp/partial", "temp/com", "pe", "ke", "pressure", "com", "gyration", "reduce"),
    *("reduce/region", "momentum"),
    *(f"{name}/atom" for name in ("pe", "ke", "stress", "centroid/stress", "property")),
    *_OF_NEIGHBOURS,
}
_IN_RESTARTS = ("nvt", "npt", "nph", "temp/berendsen", "temp/rescale", "temp/csvr")
_OF_THE_PAST = re.compile(r"\b(ecouple|econserve|nbuild|ndanger)\b")
_OF_THE_RUN = re.compile(r"\b(elapsed|elaplong|ramp|vdisplace|swiggle|cwiggle)\b")
_OF_FORCES = re.compile(r"\b(f[xyz]|fcm|fmax|fnorm|torque|f_\w+)\b")
_DIRECTION = re.compile(r"\b([xvf]cm|angmom|torque|omega)\(\w+,\s*[xyz]")


def is_stateless(compute: Defined) -> bool:
    """Whether it depends only on the atoms as they are."""
    return compute.style in _STATELESS and "occupation" not in compute.arguments


def looks_at_neighbours(commands: Iterable[str]) -> bool:
    """Whether they define a compute that does."""
    return any(
        words[:1] == ["compute"] and words[3] in _OF_NEIGHBOURS for words in map(words_of, commands)
    )


def check_restart(fixes: Iterable[Fix], computes: Iterable[Defined]) -> None:
    kept = [f"fix {each.style}" for each in fixes if each.style in _IN_RESTARTS]
    kept += [f"compute {each.style}" for each in computes if not is_stateless(each)]
    if kept:
        what = f"md cannot write the state of `{kept[0]}` to a restart file"
        raise Unfit(f"{what}. Every step is saved anyway")


def check_values(
    texts: list[str], fixes: Mapping[str, Fix], has_noise: bool, is_in_run: bool
) -> None:
    """`texts` are formulas and columns, with the definitions that they mention."""
    text = "\n".join(texts)
    if found := _OF_THE_PAST.search(text) or (is_in_run and _OF_THE_RUN.search(text)):
        raise Unfit(f"md does not compute {found[1]}")
    for name in re.findall(r"\bf_(\w+)", text):
        if name in fixes and fixes[name].style not in FORCING:
            raise Unfit(f"md does not compute f_{name} (fix {fixes[name].style}) here")
    if has_noise and _OF_FORCES.search(text):
        raise Unfit("md does not compute the random forces of `fix langevin`")


def check_places(commands: list[str], faces: Faces, regions: Regions) -> None:
    """`commands` come with the variables and the computes that they mention."""
    for command in commands:
        for name in re.findall(r"(?:region\s+|rmask\(|,\s*)(\w+)", command):
            if name in regions:
                faces.check_region(*regions[name])
        faces.check_columns(re.findall(r"\bbound\(\w+,\s*([xyz])", command))
        match [*map(unquoted, words_of(command))]:
            case ["variable", _, "atom", formula]:
                faces.check_columns(re.findall(r"\w+", _DIRECTION.sub("", formula)))
            case ["compute", _, _, "reduce" | "reduce/region" | "property/atom", *inputs]:
                faces.check_columns(inputs)
            case ["velocity" | "displace_atoms", _, "ramp", _, low, high, axis, *_]:
                faces.check_columns([axis] * (low != high))
            case words:
                faces.check_columns(words[at + 1] for at, w in enumerate(words) if w == "thresh")
                # An atom's own coordinate, which a formula can pick by its id.
                faces.check_columns(re.findall(r"\b([xyz])\[", command))
