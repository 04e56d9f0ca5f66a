"""Analyses a run's past again: the snapshots or dumps that a run file names as its `past`."""

import logging
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct, field

import lockstep
from lockstep import ProgramError
from lockstep.apps import dump
from lockstep.apps.analysis.settings import AnalysisSettings
from lockstep.apps.dump import series
from lockstep.apps.past import snapshots

log = logging.getLogger(__name__)


class Settings(Struct):
    """The rest of the run file does not matter, so it may be the run's own."""

    past: str
    replica: Annotated[int, Meta(ge=0)] | None = None
    analysis: AnalysisSettings = field(default_factory=AnalysisSettings)


def build(table: Mapping[str, Any]) -> lockstep.Program:
    settings = lockstep.read_settings(table, Settings)
    key = "files of the past", settings.past
    found = series.find(settings.past)
    files = lockstep.computed_once(key, lambda: [*map(str, _opened(found))], list[str])
    if all(each.endswith(".snapshot") for each in files):
        wants_msd = "msd" in table.get("analysis", {})
        return snapshots.build([*map(Path, files)], settings.analysis, settings.replica, wants_msd)
    return dump.build_in_place(settings.past, table)


def _opened(paths: list[Path]) -> list[Path]:
    """An output folder stands for its kept snapshots, also those that are on their way."""
    if not any(each.is_dir() for each in paths):
        return paths
    if paths[1:]:
        raise ProgramError("the past is one output folder, or a series of snapshots or dumps")
    out = paths[0]
    for note in sorted(out.glob("snapshots/step-*.lost")):
        log.warning("The analysis leaves out a step: %s", note.read_text().strip())
    pending = (
        int(each.stem.removeprefix("step-")) for each in out.glob("snapshots/step-*.pending")
    )
    if not (steps := sorted({*pending, *lockstep.kept_steps(out)})):
        raise ProgramError(
            f"{out} has no kept snapshot: its run needs `keep_every`, which can be steered. "
            f"To analyse dumps, name them, as in '{out}/files/dump-*'"
        )
    return [lockstep.read_snapshot(out, step).path for step in steps]
