"""What a gang's working folder costs a step: python -m benchmarks.gang.files

Prints the mean milliseconds of steps that compute nothing, on two virtual nodes of two ranks.
"""

import tempfile
from pathlib import Path

import lockstep
from lockstep.client.leader import Leader
from lockstep.cluster.local.local import LocalCluster

_STEPS = 50
_WORKLOADS = {  # What rank 0 writes first, and what in each step.
    "no files": ("pass", "pass"),
    "a line to each of 32 logs": ("pass", "[add(f'log{n}', 80) for n in range(32)]"),
    "1,000 old files": ("[add(f'old{n}', 4000) for n in range(1000)]", "add('log', 80)"),
    "rewrites 16 MiB": ("pass", "add('restart', 16 << 20, 'wb')"),
    "adds 1 MiB to 200 MiB": ("add('dump', 200 << 20)", "add('dump', 1 << 20)"),
    "200 MiB at rest": ("add('dump', 200 << 20)", "add('log', 80)"),
}
_PROGRAM = """
import os, time, lockstep

def add(name, nbytes, mode="ab"):
    with open(name, mode) as file:
        file.write(os.urandom(nbytes))

def main(rank):
    for step in rank.steps():
        if rank.number == 0 and step.number == 0:
            {first}
        if rank.number == 0:
            {each}
        step.save("at", time.time())

def analyse(step):
    step.publish("at", step.reduce(max, step.snapshot("at")))

gang = lockstep.Gang(main, mpi=False)
program = lockstep.Program(simulate=gang, analyse=analyse, partitions=4, steps={steps})
"""


def _step_ms(folder: Path, first: str, each: str, is_local: bool) -> float:
    (path := folder / "sim.py").write_text(_PROGRAM.format(first=first, each=each, steps=_STEPS))
    if is_local:
        with lockstep.run(path, out=folder / "out", nodes=2, cores=2, virtual_cores=True) as run:
            times = [line["at"] for line in run]
    else:
        with LocalCluster(folder / "state", 2, 2, virtual=True) as local:
            submitted = lockstep.Cluster(Leader(local.access, 60)).submit(path, nodes_min=2)
            submitted.wait()
            times = [line["at"] for line in submitted.results()]
    return float(1000 * (times[-1] - times[-41]) / 40)


def main() -> None:
    for name, workload in _WORKLOADS.items():
        figures = []
        for is_local in (True, False):
            with tempfile.TemporaryDirectory() as folder:
                figures.append(_step_ms(Path(folder), *workload, is_local))
        print(f"{name}: {figures[0]:.0f} locally, {figures[1]:.0f} on a cluster", flush=True)


if __name__ == "__main__":
    main()
