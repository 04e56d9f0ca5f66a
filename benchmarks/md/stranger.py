"""A stranger takes a fifth of one node in four: the share of the ideal speed that `md` keeps.

    python -m benchmarks.md.stranger meam tersoff --repeats 3

The ideal is the speed without the stranger, less the CPU time that a busy process loses to it.
"""

import os
import statistics
import tempfile
from pathlib import Path

import click

from benchmarks.jobs import Site
from benchmarks.md.studies import GRAIN, STUDIES
from benchmarks.strangers import Strangers

_NICENESS = 6  # Beside a busy process, Linux then gives it a fifth of the core.


@click.command(help=__doc__)
@click.argument("names", nargs=-1, required=True, type=click.Choice([*STUDIES]))
@click.option("--shape", type=(int, int), default=(4, 8), help="Local nodes, and cores a node.")
@click.option("--steps", default=10, type=click.IntRange(2))
@click.option("--repeats", default=1, help="Runs with and without it, in turns.")
def main(names, shape, steps, repeats) -> None:
    site = Site(*shape)
    cpus = sorted(os.sched_getaffinity(0))[: site.cores][-site.node_cores :]
    for name in names:
        with tempfile.TemporaryDirectory(prefix="lockstep-stranger-") as scratch:
            folder, shares = Path(scratch), []
            STUDIES[name].write(folder, GRAIN * site.cores, site.cores, [], steps)
            for repeat in range(repeats):
                calm = site.run(folder / "run.toml", folder / f"calm-{repeat}")
                with Strangers(cpus, 2, _NICENESS) as strangers:
                    strangers.set_active(True)
                    slowed = site.run(folder / "run.toml", folder / f"slowed-{repeat}")
                if slowed.lines != calm.lines:
                    raise click.ClickException(f"two runs of {name} differ")
                left = 1 - (1 - strangers.fraction) / site.nodes
                shares.append(calm.step_s() / left / slowed.step_s())
        click.echo(
            f"{name}: {statistics.median(shares):.2f} of the ideal (worst {min(shares):.2f}); "
            f"{calm.step_s():.1f} s a step, and {slowed.step_s():.1f} s beside the stranger"
        )


if __name__ == "__main__":
    main()
