"""What one replica of a script is to do, and what each of its steps reports."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from msgspec import Struct

from lockstep.apps.atoms.history import History
from lockstep.apps.lammps.driver import (
    edits,
    failures,
)
from lockstep.apps.lammps.driver.failures import FAILED, QUIT
from lockstep.apps.lammps.start.survey import ScriptSurvey
from lockstep.apps.lammps.system import (
    atoms,
)
from lockstep.apps.lammps.system.sample import Counted
from lockstep.apps.lammps.vectorised.bindings import Catalogue

_LASTING = ("timestep", QUIT, FAILED)


class Replica(Struct, frozen=True):
    script: str
    variables: dict[str, str]
    files: dict[str, Path]
    allowed: list[str]
    replay_may_differ: bool
    survey: ScriptSurvey
    timesteps_per_step: int
    last_step: int  # In which the script runs.
    may_stop_early: bool
    steps: int  # Of the run, whose other replicas may be longer.
    minimised_per_step: int | None  # Atoms times iterations, if minimisations are cut.
    per_atom: tuple[str, ...] = ()  # The script's own values that the analysis uses.
    remembered: tuple[str, ...] = ()  # Those whose evaluation LAMMPS keeps.
    views: tuple[str, ...] = ()  # Of the analysis.
    follows_atoms: bool = False  # The analysis does.
    scripts: edits.Scripts = {}  # Those that a resume may bring edited.
    edit: int = 0  # How often it has.
    kernels: Catalogue | None = None


class Report(Struct, frozen=True):
    box: atoms.Box | None  # None if there is nothing to analyse.
    timestep: int
    values: dict[str, Any]
    time: float | None = None
    kinds: atoms.Kinds | None = None
    original_names: dict[str, str] = {}  # Of the columns that the script has renamed.
    sample: Counted | None = None  # If a `clear` has ended the first system.
    history: History | None = None  # Not noted before format 8.

    def idle(self) -> "Report":
        """For a later step in which the script computes nothing, and so has no thermo line."""
        kept = {name: each for name, each in self.values.items() if name in _LASTING}
        return Report(None, self.timestep, {"timestep": self.timestep} | kept)


def failure_of(replicas: Sequence[Replica], number: int, report: Report) -> str | None:
    """Why the replica with that number has failed, if it has."""
    if not report.values.keys() & {QUIT, FAILED}:
        return None
    own = replicas[number].variables.items()
    varied = (f"{k} = {v}" for k, v in own if any(each.variables[k] != v for each in replicas))
    which = f" in replica {number}" + "".join(f", {each}" for each in varied)
    return failures.describe(replicas[0].script, report.values, which * (len(replicas) > 1))
