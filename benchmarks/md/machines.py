"""How long a timestep takes on more and more nodes of a standing cluster, at the same atoms a core.

    python -m benchmarks.md.machines snap particles --nodes 2,8,32 --cluster lab.state/access.pem

The time includes the pauses for saving and for a small frame. The first steps, in which
the ranks start and find their cuts, are left out.
"""

import tempfile
from pathlib import Path

import click

from benchmarks import jobs
from benchmarks.jobs import Site
from benchmarks.md.studies import GRAIN, STEP_S, STUDIES

_START_STEPS = 3
_AGREEMENT = 0.05  # Of the energy for each atom. Smaller systems have more surface.


@click.command(help=__doc__)
@click.argument("names", nargs=-1, required=True, type=click.Choice([*STUDIES]))
@click.option("--cluster", required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--nodes", default="2,32", help="The sizes.")
@click.option("--steps", default=8, type=click.IntRange(_START_STEPS + 1))
@click.option("--step-s", default=STEP_S, help="About the least time of a step.")
def main(names, cluster, nodes, steps, step_s) -> None:
    for name in names:
        first = None
        for site in (Site.standing(cluster, int(each)) for each in nodes.split(",")):
            with tempfile.TemporaryDirectory(prefix="lockstep-machines-") as scratch:
                folder = Path(scratch)
                STUDIES[name].write(folder, GRAIN * site.cores, site.cores, [], steps, step_s)
                outcome = site.run(folder / "run.toml", folder / "out")
            last = outcome.results[-1]
            timestep_s = outcome.step_s(_START_STEPS) * steps / last["timestep"]
            first = first or (timestep_s, last["total_energy"] / last["atoms"])
            if abs(last["total_energy"] / last["atoms"] / first[1] - 1) > _AGREEMENT:
                raise click.ClickException(f"{name} has another energy on {site.nodes} nodes")
            click.echo(
                f"{name} on {site.nodes} x {site.node_cores}: {1000 * timestep_s:.1f} ms, "
                f"{timestep_s / first[0]:.2f} times the first; start {outcome.start_s:.0f} s; "
                + jobs.largest(outcome.shares(_START_STEPS), 0.02)
            )


if __name__ == "__main__":
    main()
