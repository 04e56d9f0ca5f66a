"""Times a run file under several policies, in turns on one cluster, and checks their results.

python -m benchmarks.md.splits                      # every fixed split, and the other policies
python -m benchmarks.md.splits auto lend static:4 --repeats 3
"""

import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import median

import click

from benchmarks.sharing.lab import Lab
from lockstep.cluster.local.local import LocalCluster

SCENE = Path(__file__).parents[2] / "examples/md/boiling.toml"


@click.command()
@click.argument("policies", nargs=-1)
@click.option("--file", type=click.Path(exists=True, path_type=Path), default=SCENE)
@click.option("--shape", type=(int, int), default=(2, 8), help="Local nodes, and cores a node.")
@click.option("--repeats", default=1)
def main(policies, file, shape, repeats) -> None:
    fixed = [f"static:{cores}" for cores in range(1, shape[1])]
    walls, expected = defaultdict(list), None
    with tempfile.TemporaryDirectory() as folder, LocalCluster(Path(folder), *shape) as local:
        cluster = Lab(local, Path(folder)).admin
        for policy in (policies or ("auto", "lend", "grants", "turns", *fixed)) * repeats:
            run = cluster.submit(file, policy=policy, nodes_min=shape[0])
            run.wait()
            energies = [each["total_energy"] for each in run.results()]
            if energies != (expected := expected or energies):
                raise click.ClickException(f"{policy} gave other results")
            totals = run.status().record.totals
            walls[policy].append(wall_s := totals.wall_s)
            efficiency = totals.useful_core_s / (shape[0] * shape[1] * wall_s)
            click.echo(f"{policy}: {wall_s:.2f} s, efficiency {efficiency:.2f}")
            run.delete()
    for policy, times in walls.items():
        click.echo(f"{policy}: median {median(times):.2f} s, worst {max(times):.2f} s")


if __name__ == "__main__":
    main()
