"""Says in the keys of an `md` stage what a script's fixes do during one run.

Only a fix that the trial can compare with LAMMPS, number by number, is listed. So md's own random
thermostats never stand in for a script's.
"""

from collections.abc import Iterator, Mapping
from typing import Any, NamedTuple

from lockstep.apps.lammps.spread.plan import Obstacle
from lockstep.apps.lammps.text.script import Line

Stage = dict[str, Any]
Spacing = tuple[float, float, float]

YES = ("yes", "on", "true", "1")
WITHOUT_EFFECT = ("print", "ave/time", "balance", "property/atom", "box/relax")
_OF_MOTION = r"temperature|kinetic|pressure|velocity|atom\.(v|stress)"
AT_END_OF_STEP = {
    **dict.fromkeys(("temp/berendsen", "temp/rescale"), _OF_MOTION),
    "deform": r"lengths|origin|volume|pressure|centre|atom\.[xyz]",
    "dt/reset": r"(^| )dt( |$)",
    **dict.fromkeys(("setforce", "addforce"), r"atom\.f"),  # Where a run begins.
}
"""Each with the values that it changes. md takes values only once all of them have acted."""
BAROSTATS, FORCING = ("npt", "nph"), ("setforce", "addforce")
INTEGRATORS = ("nve", "nvt", *BAROSTATS, "move")
_NOSE_HOOVER = {
    **dict.fromkeys(("temp", "iso", "aniso", "x", "y", "z"), 3),
    **dict.fromkeys(("couple", "tchain", "pchain", "tloop", "ploop", "mtk", "drag", "dilate"), 1),
}
_STRETCHES = {"erate": "rate", "trate": "true_rate", "vel": "velocity", "scale": "rate"}


class Fix(NamedTuple):
    line: Line
    group: str
    style: str
    arguments: list[str]
    spacing: Spacing  # Of the lattice, when the fix was defined.
    began: int | None = None  # The timestep at which its first run did.
    is_set_up: bool = False  # By a `run 0`.
    thermometer: str | None = None  # From `fix_modify`.


class Unfit(Exception):
    """Says what a command has that `md` lacks."""


def number(word: str) -> float:
    try:
        return float(word)
    except ValueError:
        raise Unfit(f"md needs a plain number in place of {word}") from None


def keywords(words: list[str], arities: Mapping[str, int]) -> Iterator[tuple[str, list[str]]]:
    while words:
        count = arities.get(words[0])
        if count is None or count >= len(words):
            raise Unfit(f"md has no equivalent of the keyword {words[0]}")
        yield words[0], words[1 : count + 1]
        words = words[count + 1 :]


def options(words: list[str], **allowed: str) -> dict[str, str]:
    """Keywords with one value each. The first allowed value is LAMMPS's default."""
    found = {key: values.split()[0] for key, values in allowed.items()}
    for key, [value] in keywords(words, dict.fromkeys(allowed, 1)):
        if value not in allowed[key].split():
            raise Unfit(f"md has no equivalent of {key} {value}")
        found[key] = value
    return found


def vector(words: list[str], scale: Spacing = (1, 1, 1)) -> dict[str, float]:
    given = zip("xyz", words, scale, strict=True)
    return {axis: number(word) * factor for axis, word, factor in given if word != "NULL"}


def stage_of(fixes: list[Fix], duration: float) -> Stage:
    stage: Stage = {"integrate": [], "thermostat": [], "forces": []}
    for fix in fixes:
        try:
            _add(stage, fix, duration)
            if fix.style == "dt/reset":
                stage["adaptive_dt"] |= _order_of(fix, fixes)
        except Unfit as error:
            raise Obstacle.at(fix.line, str(error)) from None
    return {key: value for key, value in stage.items() if value or key == "integrate"}


def _add(stage: Stage, fix: Fix, duration: float) -> None:
    match fix.style, fix.arguments:
        case "nve", []:
            stage["integrate"].append(fix.group)
        case "nvt" | "npt" | "nph", _:
            stage["integrate"].append(fix.group)
            _add_nose_hoover(stage, fix)
        case "temp/berendsen", [_, _, _]:
            stage["thermostat"].append(_thermostat("berendsen", fix.group, fix.arguments))
        case "temp/rescale", [every, first, last, window, fraction]:
            table = _thermostat("rescale", fix.group, [first, last, "0"])
            del table["damping"]
            table |= {"every": int(every), "window": number(window), "fraction": number(fraction)}
            stage["thermostat"].append(table)
        case "setforce" | "addforce", arguments:
            options(arguments[3:])
            stage["forces"].append({"group": fix.group, fix.style[:3]: vector(arguments[:3])})
        case "move", ["linear", *rest] if "NULL" not in rest:
            is_scaled = options(rest[3:], units="lattice box")["units"] == "lattice"
            velocity = vector(rest[:3], fix.spacing if is_scaled else (1, 1, 1))
            stage.setdefault("move", {})[fix.group] = [*velocity.values()]
        case "dt/reset", [every, least, most, move, *rest] if "adaptive_dt" not in stage:
            given = dict(keywords(rest, {"emax": 1, "units": 1}))
            scale = 1 if given.get("units") == ["box"] else fix.spacing[0]
            limits = {"min": least, "max": most, "energy": given.get("emax", ["NULL"])[0]}
            stage["adaptive_dt"] = {
                **{key: number(word) for key, word in limits.items() if word != "NULL"},
                "every": int(every),
                "move": number(move) * scale,
                "group": fix.group,
            }
        case "deform", ["1", *rest] if fix.group == "all":
            stage["deform"] = _deform(fix, rest, duration)
        case style, _ if style not in WITHOUT_EFFECT:
            raise Unfit("md has no equivalent of this fix")


def _thermostat(kind: str, group: str, words: list[str]) -> dict[str, Any]:
    first, last, damping = map(number, words)
    table = {"kind": kind, "temperature": first, "damping": damping}
    table |= {"final_temperature": last} if last != first else {}
    return table | ({"group": group} if group != "all" else {})


def _add_nose_hoover(stage: Stage, fix: Fix) -> None:
    given: dict[str, list[str]] = {}
    for key, values in keywords(fix.arguments, _NOSE_HOOVER):
        given[key] = values
        if key in ("iso", "aniso"):
            given |= dict.fromkeys("xyz", values) | {"couple": ["xyz" if key == "iso" else "none"]}
    if given.get("dilate", ["all"]) != ["all"]:
        raise Unfit("md dilates all atoms")

    def chain(letter: str) -> dict[str, Any]:
        return {
            "chain": int(given.get(f"{letter}chain", ["3"])[0]),
            "loops": int(given.get(f"{letter}loop", ["1"])[0]),
            "drag": number(given.get("drag", ["0"])[0]),
            "keep_state": fix.began is not None,
        }

    if "temp" in given:
        thermostat = _thermostat("nose-hoover", fix.group, given["temp"])
        stage["thermostat"].append(thermostat | chain("t"))
    if axes := [axis for axis in "xyz" if axis in given]:
        if "barostat" in stage:
            raise Unfit("md has one barostat at a time")
        terms = enumerate(("pressure", "final_pressure", "damping"))
        stage["barostat"] = {
            **{key: {axis: number(given[axis][at]) for axis in axes} for at, key in terms},
            **chain("p"),
            "couple": given.get("couple", ["none"])[0],
            "mtk": given.get("mtk", ["yes"])[0] in YES,
            "group": fix.group,
        }


def _deform(fix: Fix, words: list[str], duration: float) -> dict[str, Any]:
    stretches = {}
    while len(words) > 2 and words[0] in ("x", "y", "z"):
        axis, style, value, *words = words
        if style not in _STRETCHES:
            raise Unfit(f"md has no equivalent of the style {style}")
        stretches[axis] = style, number(value)
    units = options(words, units="lattice box", remap="x", flip="yes no")["units"]
    table = {}
    for axis, (style, amount) in stretches.items():
        if style == "scale":
            amount = (amount - 1) / duration
        elif style == "vel" and units == "lattice":
            amount *= fix.spacing["xyz".index(axis)]
        table[axis] = {_STRETCHES[style]: amount}
    return table


def _order_of(pacing: Fix, fixes: list[Fix]) -> dict[str, Any]:
    at = fixes.index(pacing)
    is_later = {place > at for place, each in enumerate(fixes) if each.style.startswith("temp/")}
    if len(is_later) > 1:
        raise Unfit("md chooses the timestep before all thermostats or after them")
    order: dict[str, Any] = {"before_rescaling": True} if True in is_later else {}
    if any(each.style in FORCING for each in fixes[at:]):  # LAMMPS sets fixes up in their order.
        order["first_forces"] = sum(each.style in FORCING for each in fixes[:at])
    return order


def hastened(name: str, fix: Fix) -> list[str]:
    """For the trial: a fix that acts now and then, as one that does so on every timestep."""
    match fix.style, fix.arguments:
        case "dt/reset", [_, *rest]:
            pass
        case "temp/rescale", [_, first, last, _, fraction]:
            rest = [first, last, "0", fraction]
        case _:
            return []
    return [" ".join(["fix", name, fix.group, fix.style, "1", *rest])]


def shortened(stage: Stage, timesteps: int) -> Stage:
    """The beginning of a stage."""
    share: float = timesteps / stage["timesteps"]

    def on_the_way(first: float, last: float) -> float:
        return first + share * (last - first)

    short: Stage = stage | {"timesteps": timesteps, "thermostat": []}
    if "adaptive_dt" in stage:
        short["adaptive_dt"] = stage["adaptive_dt"] | {"every": 1}
    for each in stage.get("thermostat", ()):
        final = on_the_way(first := each["temperature"], each.get("final_temperature", first))
        always = {"every": 1, "window": 0.0} if "every" in each else {}
        short["thermostat"].append(each | {"final_temperature": final} | always)
    if barostat := stage.get("barostat"):
        finals = barostat["final_pressure"].items()
        final_pressure = {axis: on_the_way(barostat["pressure"][axis], p) for axis, p in finals}
        short["barostat"] = barostat | {"final_pressure": final_pressure}
    return short


def region_of(words: list[str], spacing: Spacing) -> dict[str, Any]:
    """The keys of a group, from a `region` command's style and arguments."""

    def interval(axis: int, low: str, high: str) -> list[float]:
        ends = ((low, -1e20), (high, 1e20))
        return [far if end == "INF" else number(end) * scale[axis] for end, far in ends]

    count = {"block": 6, "sphere": 4, "cylinder": 6}.get(words[0])
    if count is None:
        raise Unfit(f"md has no region of the style {words[0]}")
    style, *given = words[: count + 1]
    chosen = options(words[count + 1 :], units="lattice box", side="in out")
    scale = spacing if chosen["units"] == "lattice" else (1.0, 1.0, 1.0)
    table: dict[str, Any] = {"outside": chosen["side"] == "out"}
    if style == "block":
        return table | {a: interval(at, *given[2 * at : 2 * at + 2]) for at, a in enumerate("xyz")}
    if style == "sphere":
        centre = vector(given[:3], scale)
        return table | {"centre": [*centre.values()], "radius": number(given[3]) * scale[0]}
    along, across = "xyz".index(given[0]), given[1:3]
    across.insert(along, "0")
    return table | {
        "centre": [*vector(across, scale).values()],
        "radius": number(given[3]) * scale[along == 0],
        "axis": given[0],
        given[0]: interval(along, *given[4:]),
    }


def groups_named(stage: Stage) -> Iterator[str]:
    yield from (*stage["integrate"], *stage.get("move", ()))
    tables = [stage.get(key, {}) for key in ("barostat", "adaptive_dt")]
    for key in ("thermostat", "forces", "velocities"):
        tables += stage.get(key, ())
    yield from (each["group"] for each in tables if "group" in each)
    for group in stage.get("groups", {}).values():
        for key in ("any_of", "all_of", "without"):
            yield from group.get(key, ())
