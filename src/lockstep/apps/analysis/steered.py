"""The rules for steering an analysis: how a change applies, and what a running run cannot give."""

from collections.abc import Container, Mapping, Set
from typing import Any

import msgspec

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.atoms import snapshot

_OF_SNAPSHOTS = (snapshot.VELOCITIES, snapshot.ENERGIES, snapshot.FORCES, snapshot.VIRIALS)
_SINCE_THE_START = ("msd", "strain", "vacancies", "reference")
"""These hand a state on from step to step, so they cannot begin later or have a break."""


def changed(settings: AnalysisSettings, steering: Mapping[str, Any]) -> AnalysisSettings:
    table = _in_view(msgspec.json.decode(msgspec.json.encode(settings)), steering)
    if isinstance(views := steering.get("views"), dict) and views:
        table["views"] = settings.views | {
            name: _in_view(settings.views.get(name, {}), each) if isinstance(each, dict) else each
            for name, each in views.items()
        }
    try:
        given = lockstep.read_settings(table, AnalysisSettings)
    except ProgramError as error:
        raise ProgramError(str(error).replace("the run file", "the change", 1)) from None
    keys = {*steering, "colour_range"}
    new = msgspec.structs.replace(settings, **{key: getattr(given, key) for key in keys})
    for key in _SINCE_THE_START:
        if getattr(new, key) != getattr(settings, key):
            raise ProgramError(f"{key} counts from the run's start, so it cannot be steered")
    return new


def require_saved(added: Set[str], arrays: Container[str], follows_atoms: bool) -> None:
    """`added` is what a change needs beyond what the snapshots are known to have."""
    for name in sorted(added):
        is_lacking = name in _OF_SNAPSHOTS or name in arrays
        if is_lacking or (name == "displacement" and not follows_atoms):
            raise ProgramError(
                f"the run's snapshots may have no {name}, since its analysis did not use that from "
                "the start: stop the run, and resume it with the setting in its file"
            )


def _in_view(table: Mapping[str, Any], steering: Mapping[str, Any]) -> dict[str, Any]:
    """As for a named view: the camera changes key by key, and a new colour finds its own range."""
    new = {**table, **({"colour_range": None} if "colour" in steering else {}), **steering}
    if isinstance(camera := steering.get("camera"), dict):
        new["camera"] = table.get("camera", {}) | camera
    return new
