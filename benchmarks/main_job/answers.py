"""Checks that a run of the main job has computed the right thing."""

import hashlib
import math
import re

import click
import numpy as np

from benchmarks.jobs import BIN, Outcome, call
from benchmarks.main_job.scenario import NIOBIUM, Scenario

_EXACT, _ALIKE = 1e-9, 0.02
_NOISE_EV = 8  # For one atom. Each run draws other random numbers.


class Answers:
    """All runs of one scenario, the peer's too, must agree with the first."""

    def __init__(self, scenario: Scenario) -> None:
        self._steps = scenario.phases[-1].steps.stop
        self._noise = _NOISE_EV * math.sqrt(scenario.atoms)
        self._energies: np.ndarray | None = None
        self._digests: dict[tuple[str, int], str] = {}

    def check_course(self, case: str, energies: list[float]) -> None:
        if len(energies) != self._steps:
            raise click.ClickException(f"{case} has {len(energies)} steps, not {self._steps}")
        if self._energies is None:
            self._energies = np.array(energies)
        if not np.allclose(energies, self._energies, _ALIKE, self._noise):
            raise click.ClickException(f"{case} has the energies {energies}, not {self._energies}")

    def check_run(self, case: str, form: str, ranks: int, outcome: Outcome) -> None:
        """A script's digits depend on its number of ranks, and a run file's on nothing."""
        key = "PotEng" if form == "script" else "potential_energy"
        self.check_course(case, energies := [each[key] for each in outcome.results])
        if not math.isclose(found := _last_energy(outcome), energies[-1], rel_tol=_EXACT):
            raise click.ClickException(f"{case} ends with {energies[-1]}, but LAMMPS finds {found}")
        digest = _digest(outcome)
        if self._digests.setdefault((form, ranks if form == "script" else 0), digest) != digest:
            raise click.ClickException(f"{case} gave other results or frames")


def _last_energy(outcome: Outcome) -> float:
    """What LAMMPS finds for the last snapshot."""
    folder = outcome.out.parent
    (folder / "last.data").unlink(missing_ok=True)
    call([BIN / "lockstep", "export", outcome.out, "last.data"], folder)
    lines = ["units metal", "read_data last.data nocoeff", *NIOBIUM.commands(), "run 0"]
    (folder / "in.last").write_text("\n".join([*lines, 'print "energy $(pe:%.17g)"\n']))
    printed = call([BIN / "lmp", "-log", "none", "-nocite", "-in", "in.last"], folder)
    return float(re.findall(r"(?m)^energy (\S+)", printed)[-1])


def _digest(outcome: Outcome) -> str:
    digest = hashlib.sha256(outcome.lines)
    for frame in sorted((outcome.out / "frames").iterdir()):
        digest.update(frame.read_bytes())
    return digest.hexdigest()
