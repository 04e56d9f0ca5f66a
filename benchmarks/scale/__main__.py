"""python -m benchmarks.scale --help"""

import contextlib
import itertools
import json
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import click

import lockstep
from benchmarks.case import write_case
from benchmarks.runs import digest_of
from benchmarks.scale import faults, long, machines
from benchmarks.scale.witness import Witness, await_nodes
from benchmarks.workloads import WORKLOADS, Size, Workload
from tests.faults import sandbox

_SIZES = [str(side**3) for side in range(2, 11)]
_NODES = click.option("--nodes", type=click.Choice(_SIZES), default="512")
_CLUSTER = click.option("--cluster", "access", type=Path, help="A running cluster's access file.")
_SHAPE = click.option("--shape", type=(int, int), help="Other nodes and cores a node.")
_SUMMARY = ("wall_s", "recoveries", "partitions_moved", "tasks_shipped")
_KEEP = click.option("--keep", type=Path, help="A new folder for the cluster, which is kept.")


@contextlib.contextmanager
def _folder(keep: Path | None, parent: str | None) -> Iterator[Path]:
    if keep:
        keep.mkdir()
        yield keep.absolute()
    else:
        with tempfile.TemporaryDirectory(dir=parent) as folder:
            yield Path(folder)


def _workload(name: str, shape: tuple[int, int] | None, seed: int) -> Workload:
    workload = WORKLOADS[name](Size(seed, quick=False))
    return workload.on(*shape) if shape else workload


@click.group()
def main() -> None:
    """Faults on hundreds of nodes, and long runs. Each prints lines of JSON."""


@main.command(name="faults")
@_NODES
@click.option("--per-machine", default=16, show_default=True, help="Nodes that fail together.")
@_KEEP
def run_faults(nodes: str, per_machine: int, keep: Path | None) -> None:
    """Kill and freeze the leader, kill a machine, and cut off a fifth of the nodes."""
    if not sandbox.available():
        raise click.ClickException("this needs user namespaces, ip and nft")
    with _folder(keep, "/dev/shm") as folder:
        rows = sandbox.call(faults.measure, int(nodes), per_machine, folder)
    click.echo("\n".join(map(json.dumps, rows)))
    sys.exit(bool(rows[-1]["violations"]))


@main.command()
@_NODES
@_CLUSTER
@click.option("--steps", default=40, show_default=True)
def watch(nodes: str, access: Path | None, steps: int) -> None:
    """Run the load of `faults` on a cluster of your own, and tell what your faults do to it."""
    cluster = lockstep.connect(access)
    await_nodes(cluster, int(nodes))
    witness = Witness(cluster, int(nodes))
    for step in range(steps):
        began = time.time()
        witness.await_results(1)
        click.echo(json.dumps({"step": step, "at": round(time.time(), 1)} | witness.since(began)))
    click.echo(json.dumps({"digests": witness.digests(), "violations": [*witness.violations]}))
    witness.run.cancel()
    witness.run.delete()


@main.command()
@click.argument(
    "names", nargs=-1, required=True, type=click.Choice(list(WORKLOADS)), metavar="NAMES"
)
@_CLUSTER
@_SHAPE
@click.option("--seed", default=0)
def submit(names: list[str], access: Path | None, shape: tuple[int, int] | None, seed: int) -> None:
    """Run workloads of `python -m benchmarks` on a cluster of your own."""
    cluster = lockstep.connect(access)
    for name in names:
        workload = _workload(name, shape, seed)
        await_nodes(cluster, nodes := workload.nodes)
        with _folder(None, None) as folder:
            case = write_case(workload, folder)
            run = cluster.submit(case.run_file, nodes_min=nodes, nodes_max=nodes)
            results = [(time.time(), each["digest"]) for each in run.results()]
            summary = run.fetch(folder / "out")
        run.delete()
        efficiency = case.nominal_core_s / (workload.full_cores * summary["wall_s"])
        row = {"workload": name, "nodes": nodes, "efficiency": efficiency}
        row |= {key: summary[key] for key in _SUMMARY} | {
            "digest": digest_of(d for _, d in results)
        }
        row["gaps_s"] = [round(b[0] - a[0], 1) for a, b in itertools.pairwise(results)]
        click.echo(json.dumps(row))


@main.command()
@click.argument("name", type=click.Choice(list(WORKLOADS)), metavar="NAME")
@click.argument("addresses", nargs=-1, required=True)
@click.option("--control", required=True, help="Comma-separated addresses for the controllers.")
@click.option("--data", required=True, help="A folder on every machine.")
@_SHAPE
@click.option("--seed", default=0)
def describe(
    name: str,
    addresses: list[str],
    control: str,
    data: str,
    shape: tuple[int, int] | None,
    seed: int,
) -> None:
    """Print a cluster file that deals a workload's nodes out. Repeat an address for more."""
    workload = _workload(name, shape, seed)
    click.echo(machines.cluster_file(workload, addresses, control.split(","), data))


@main.command()
@click.argument("data", type=click.Path(exists=True, path_type=Path))
@click.option("--seconds", default=20.0, show_default=True)
def probe(data: Path, seconds: float) -> None:
    """On one machine of such a cluster: what its nodes and its controller use."""
    click.echo(json.dumps(machines.usage(data, seconds)))


@main.command(name="long")
@click.option("--steps", default=100_000, show_default=True, type=click.IntRange(5000))
@click.option("--virtual-cores", is_flag=True, help="Pin nothing, for a machine that is shared.")
@_KEEP
def run_long(steps: int, virtual_cores: bool, keep: Path | None) -> None:
    """Near-empty steps on 4 nodes with three etcd members, all on this machine's disk."""
    with _folder(keep, None) as folder:
        for row in long.measure(steps, virtual_cores, folder):
            click.echo(json.dumps(row))


main()
