"""How long new ranks take to link each to all, as many do when a large gang starts.

python -m benchmarks.gang.links --shape 32 1
"""

import tempfile
from pathlib import Path

import click

import lockstep
from benchmarks import jobs

_PROGRAM = """import time
import lockstep

def main(rank):
    rank.connect([])
    began = time.monotonic()
    rank.connect({{*range(rank.count)}} - {{rank.number}})
    took_s = time.monotonic() - began
    for step in rank.steps():
        step.save("took_s", took_s)

program = lockstep.Program(
    simulate=lockstep.Gang(main, mpi=False),
    analyse=lambda step: step.publish("took_s", step.reduce(max, step.snapshot("took_s"))),
    partitions={ranks},
    steps=1,
)
"""


@click.command(help=__doc__)
@jobs.shape_option
def main(shape: tuple[int, int]) -> None:
    nodes, cores = shape
    with tempfile.TemporaryDirectory(prefix="lockstep-links-") as folder:
        (path := Path(folder, "links.py")).write_text(_PROGRAM.format(ranks=nodes * cores))
        [line] = lockstep.run(path, out=Path(folder, "out"), nodes=nodes, cores=cores)
    click.echo(f"{nodes * cores - 1} links for each rank took {1000 * line['took_s']:.0f} ms")


if __name__ == "__main__":
    main()
