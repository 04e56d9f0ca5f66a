"""A simulation and its analysis whose costs drift, under each way to share the cores.

\b
    python -m benchmarks.main_job                             # All cases, in about half an hour.
    python -m benchmarks.main_job peer file:auto --table      # Also where the time goes.
    python -m benchmarks.main_job script:static:11 --shape 4 16
    python -m benchmarks.main_job file:auto --cluster lab.state/access.pem

A case is `peer`, or `file` or `script` and a policy. `static` searches for the best fixed split.
"""

import shutil
import statistics
import tempfile
from collections import defaultdict
from pathlib import Path

import click
import numpy as np

from benchmarks import jobs
from benchmarks.jobs import Outcome, Site
from benchmarks.main_job import table
from benchmarks.main_job.answers import Answers
from benchmarks.main_job.scenario import FORMS, Scenario
from benchmarks.runs import best_split

CASES = ["peer", *(f"{form}:{each}" for form in FORMS for each in ("auto", "turns", "static"))]
_SIDES = ("simulation", "analysis")


class Bench:
    def __init__(self, scenario: Scenario, site: Site, folder: Path, traced: bool) -> None:
        self._scenario, self._site, self._folder, self._traced = scenario, site, folder, traced
        self._answers, self._peers = Answers(scenario), []
        self._latest: Outcome | None = None
        self.rates = defaultdict(list)
        """Of each case, the steps an hour in each of its runs."""
        scenario.write_input(folder)

    def measure(self, case: str) -> None:
        form, _, policy = case.partition(":")
        if form == "peer":
            self._run_peer()
        elif policy == "static":
            cores = self._site.node_cores
            best_split(self._likely_split(), cores, lambda k: self._run(form, f"static:{k}"))
        else:
            self._run(form, policy)

    def _run_peer(self) -> None:
        self._peers.append(loops := self._site.lammps(self._folder / "in.job"))
        energies = [energy for each in loops for energy in each.thermo[1:, 1].tolist()]
        self._answers.check_course("peer", energies)
        steps = [
            f"{phase.name} {loop.seconds / len(phase.steps):.1f} "
            f"({loop.pair_s / len(phase.steps):.1f})"
            for phase, loop in zip(self._scenario.phases, loops, strict=True)
        ]
        click.echo(f"LAMMPS alone, s a step (in forces): {', '.join(steps)}")

    def _run(self, form: str, policy: str) -> float:
        site, case, (name, _, split) = self._site, f"{form}:{policy}", policy.partition(":")
        ranks = site.nodes * int(split) if name == "static" else site.cores
        path = self._scenario.write_run_file(self._folder, form, ranks)
        out = self._folder / f"{case.replace(':', '-')}-{len(self.rates[case])}"
        outcome = site.run(path, out, policy, self._traced)
        self._answers.check_run(case, form, ranks, outcome)
        shutil.rmtree(out / "frames")
        self._latest = outcome
        self.rates[case].append(rate := _an_hour(outcome, _steady_s(outcome)))
        click.echo(f"{case}: {self._describe(outcome)}")
        if self._traced:
            click.echo(table.describe(outcome, self._scenario.phases, site.node_cores))
        return rate

    def _describe(self, outcome: Outcome) -> str:
        simulation_s, analysis_s = (outcome.core_s(side) / self._site.cores for side in _SIDES)
        steady_s, useful_s = _steady_s(outcome), simulation_s[1:].sum() + analysis_s.sum()
        line = (
            f"{_an_hour(outcome, steady_s):.0f} steps an hour, useful {useful_s / steady_s:.2f}, "
        )
        if self._peers:
            peer_s, limit_s = (self._peer_s(x) + analysis_s.sum() for x in ("seconds", "pair_s"))
            line += f"{peer_s / steady_s:.2f} of the ideal peer's {_an_hour(outcome, peer_s):.0f}, "
            line += f"{steady_s:.0f} s for a limit of {limit_s:.0f}, "
        line += f"start {outcome.start_s:.0f} s, longest gap {outcome.summary['gap_max_s']:.1f} s"
        gaps_s = np.diff(outcome.simulated_s, prepend=0)
        phases = [
            f"{phase.name} {gaps_s[phase.steps].mean():.1f} "
            f"({simulation_s[phase.steps].mean():.1f} + {analysis_s[phase.steps].mean():.1f})"
            for phase in self._scenario.phases[1:]
        ]
        return f"{line}\n  s a step: {', '.join(phases)}\n  {jobs.largest(outcome.shares(), 0.02)}"

    def _peer_s(self, field: str) -> float:
        """Without the first step, as the median of the peer's runs."""
        return statistics.median(sum(getattr(x, field) for x in each[1:]) for each in self._peers)

    def _likely_split(self) -> int:
        """The best for the last run's costs, if the slower program paces each step."""
        cores = self._site.node_cores
        simulation, analysis = map(self._latest.core_s, _SIDES) if self._latest else (2, 1)
        return min(
            range(1, cores), key=lambda k: np.maximum(simulation / k, analysis / (cores - k)).sum()
        )


def _steady_s(outcome: Outcome) -> float:
    """From the end of the first step's simulation, so that all policies have the same work left."""
    return float(outcome.visible_s[-1] - outcome.simulated_s[0])


def _an_hour(outcome: Outcome, steady_s: float) -> float:
    return 3600 * (len(outcome.results) - 1) / steady_s


def _comparisons(rates: dict[str, list[float]]) -> list[str]:
    medians, lines = {case: statistics.median(each) for case, each in rates.items()}, []
    for case, rate in medians.items():
        line = f"{case}: {rate:.0f} steps an hour (worst {min(rates[case]):.0f})"
        form, _, policy = case.partition(":")
        if policy == "auto" and (fixed := [x for x in medians if x.startswith(f"{form}:static")]):
            best = max(fixed, key=medians.__getitem__)
            line += f", {rate / medians[best]:.2f} times {best}"
        lines.append(line)
    return lines


@click.command(help=__doc__)
@click.argument("cases", nargs=-1)
@jobs.shape_option
@click.option("--cluster", type=click.Path(exists=True, path_type=Path), help="An access file.")
@click.option("--repeats", default=1, help="Runs of each case, in turns.")
@click.option("--phase-steps", default=Scenario.phase_steps, type=click.IntRange(2))
@click.option("--timesteps", default=Scenario.timesteps, help="Of a step.")
@click.option("--pixels", default=Scenario.pixels, help="Of a step's frames, for each core.")
@click.option("--seed", default=Scenario.seed)
@click.option("--table", "traced", is_flag=True, help="Trace, and say where the time goes.")
@click.option("--keep", type=click.Path(path_type=Path), help="Work in this new folder; leave it.")
def main(cases, shape, cluster, repeats, traced, keep, **settings) -> None:
    cases = cases or [each for each in CASES if not (cluster and each == "peer")]
    for case in cases:
        form, _, policy = case.partition(":")
        if not (form in FORMS and policy) and (case != "peer" or cluster):
            raise click.UsageError(f"{case} is no case here. The peer runs only on one machine")
    site = Site.standing(cluster) if cluster else Site(*shape)
    with tempfile.TemporaryDirectory(prefix="lockstep-main-job-") as scratch:
        (folder := (keep or Path(scratch)).resolve()).mkdir(exist_ok=not keep)
        bench = Bench(Scenario(site.cores, **settings), site, folder, traced)
        for case in [*cases] * repeats:
            bench.measure(case)
    if sum(map(len, bench.rates.values())) > 1:
        click.echo("\n".join(_comparisons(bench.rates)))


if __name__ == "__main__":
    main()
