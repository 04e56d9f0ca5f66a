"""The rules for steering an analysis: how a change applies, and what a running run cannot give."""

from collections.abc import Container, Mapping, Set
from typing import Any

import msgspec

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.custom import Sent
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.atoms import snapshot

_OF_SNAPSHOTS = (snapshot.VELOCITIES, snapshot.ENERGIES, snapshot.FORCES, snapshot.VIRIALS)
_SINCE_THE_START = ("msd", "strain", "vacancies", "reference")
"""These hand a state on from step to step, so they cannot begin later or have a break."""
_SENT = "sent_files"
_BY_KEY = ("camera", "every", _SENT)
_ONLY_THESE_VIEWS = "only these views"
"""In a sum: a change has removed the views of the run file."""


def summed(steering: Mapping[str, Any]) -> dict[str, Any]:
    """Adds up `step.steering` by the rules by which one change applies to the run file."""
    if (changes := getattr(steering, "changes", None)) is None:
        return dict(steering)
    table: dict[str, Any] = {}
    for change in changes:
        views, before = change.get("views"), table.get("views")
        table = _added(table, change)
        if isinstance(views, dict) and views:
            table["views"] = _added_views(before if isinstance(before, dict) else {}, views) or None
        elif "views" in change:
            table[_ONLY_THESE_VIEWS] = views == {} or None
        table = _without_resets(table)
    return table


def changed(settings: AnalysisSettings, steering: Mapping[str, Any]) -> AnalysisSettings:
    steering, kept = summed(steering), settings.views
    steering.pop(_SENT, None)
    if "colour" in steering:  # A view without a colour of its own takes this one.
        kept = {name: _without_range(each) for name, each in kept.items()}
    if is_cleared := steering.pop(_ONLY_THESE_VIEWS, False):
        steering.setdefault("views", {})
    table = _in_view(msgspec.to_builtins(settings) | {"views": kept}, steering)
    if isinstance(views := steering.get("views"), dict) and views:
        table["views"] = ({} if is_cleared else kept) | {
            name: _in_view(kept.get(name, {}), each) if isinstance(each, dict) else each
            for name, each in views.items()
        }
    try:
        given = lockstep.read_settings(table, AnalysisSettings)
    except ProgramError as error:
        raise ProgramError(str(error).replace("the run file", "the change", 1)) from None
    keys = {*steering, "colour_range", "views"}
    new = msgspec.structs.replace(settings, **{key: getattr(given, key) for key in keys})
    for key in _SINCE_THE_START:
        if getattr(new, key) != getattr(settings, key):
            raise ProgramError(f"{key} counts from the run's start, so it cannot be steered")
    return new


def sent_in(steering: Mapping[str, Any]) -> dict[str, Sent]:
    try:
        return msgspec.convert(summed(steering).get(_SENT, {}), dict[str, Sent])
    except msgspec.ValidationError as error:
        raise ProgramError(f"{_SENT} is not as `lockstep steer` writes it: {error}") from None


def require_saved(added: Set[str], arrays: Container[str], follows_atoms: bool) -> None:
    """`added` is what a change needs beyond what the snapshots are known to have."""
    for name in sorted(added):
        is_lacking = name in _OF_SNAPSHOTS or name in arrays
        if is_lacking or (name == "displacement" and not follows_atoms):
            raise ProgramError(
                f"the run's snapshots may have no {name}, since its analysis did not use that from "
                "the start: stop the run, and resume it with the setting in its file"
            )


def _added(table: Mapping[str, Any], change: Mapping[str, Any]) -> dict[str, Any]:
    """The sum of a view's changes, with one more."""
    new = {**table, **({"colour_range": None} if "colour" in change else {})}
    for key, value in change.items():
        new[key] = value
        if isinstance(value, dict) and value:
            is_by_key = key in _BY_KEY or not _without_resets(value)
            new[key] = (
                _without_resets(_by_key(table.get(key), value) if is_by_key else value) or None
            )
    return _without_resets(new)


def _added_views(views: Mapping[str, Any], change: Mapping[str, Any]) -> dict[str, Any]:
    new = dict(views)
    for name, each in change.items():
        before = views[name] if isinstance(views.get(name), dict) else {}
        new[name] = (_added(before, each) or None) if isinstance(each, dict) and each else each
    return _without_resets(new)


def _by_key(table: Any, change: Any) -> Any:
    if not (isinstance(table, dict) and isinstance(change, dict)):
        return change
    return table | {key: _by_key(table.get(key), value) for key, value in change.items()}


def _without_resets(table: Mapping[str, Any]) -> dict[str, Any]:
    """Drops each `None`, and each table that has nothing else."""
    kept = {
        key: (_without_resets(value) or None) if isinstance(value, dict) and value else value
        for key, value in table.items()
    }
    return {key: value for key, value in kept.items() if value is not None}


def _without_range(view: dict[str, Any]) -> dict[str, Any]:
    return view if "colour" in view else {k: v for k, v in view.items() if k != "colour_range"}


def _in_view(table: Mapping[str, Any], steering: Mapping[str, Any]) -> dict[str, Any]:
    """As for a named view: the camera changes key by key, and a new colour finds its own range."""
    new = {**table, **({"colour_range": None} if "colour" in steering else {}), **steering}
    for key in _BY_KEY:
        if isinstance(change := steering.get(key), dict):
            new[key] = table.get(key, {}) | change
    return new
