"""What runs leave on a cluster, and what that costs: python -m benchmarks.storage --help"""

import contextlib
import os
import shutil
import signal
import sqlite3
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import psutil

import lockstep
from lockstep.client import access, checkpoint, stores
from lockstep.client.kept import Downloader
from lockstep.client.leader import Leader
from lockstep.client.packing import pack
from lockstep.client.remote import Cluster
from lockstep.cluster.local.local import LocalCluster
from lockstep.file_system import LOCAL, REPLACE
from lockstep.output.folder import DRAFTS, last_step
from lockstep.protocol.client import Inspect, Submit

_SETTLE_S = 8.0  # An idle vault looks every 5 s.
_cluster_option = click.option(
    "--cluster", type=click.Path(exists=True, path_type=Path), help="A standing one's access file."
)


@contextlib.contextmanager
def _cluster(
    nodes: int, cores: int = 2, virtual: bool = True
) -> Iterator[tuple[LocalCluster, Path]]:
    with (
        tempfile.TemporaryDirectory() as scratch,
        LocalCluster(Path(scratch, "cluster"), nodes, cores, virtual) as local,
    ):
        yield local, Path(scratch)


@contextlib.contextmanager
def _site(
    cluster: Path | None, nodes: int, cores: int = 2, virtual: bool = True
) -> Iterator[tuple[Leader, Path]]:
    if cluster:
        with tempfile.TemporaryDirectory() as scratch:
            yield Leader(access.find(cluster)), Path(scratch)
    else:
        with _cluster(nodes, cores, virtual) as (local, folder):
            yield Leader(local.access), folder


def _job(folder: Path, steps: int, partitions: int, result_bytes: int) -> Path:
    (path := folder / "job.toml").write_text(
        f'app = "synthetic"\nmode = "sleep"\nrounds = 0\nsteps = {steps}\n'
        f"partitions = {partitions}\nresult_bytes = {result_bytes}\n"
        "[sim]\ncost = 0.001\n[analysis]\ncost = 0.001\n"
    )
    return path


def _processes(local: LocalCluster) -> dict[str, psutil.Process]:
    found = {name: psutil.Process(pid) for name, pid in local.pids().items()}
    for name, process in list(found.items()):
        for child in process.children():
            with contextlib.suppress(psutil.Error):
                if "lockstep.vault" in child.cmdline():
                    found[f"{name}'s vault"] = child
    return found


def _files(folder: Path) -> list[Path]:
    return [path for path in folder.rglob("*") if path.is_file() and path.name != "ballast"]


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.option("--runs", default=10_000)
@click.option("--run-every", default=20, help="The others are deleted once they are uploaded.")
def deleted(runs: int, run_every: int) -> None:
    """The cluster's size after 10 deleted runs, after a tenth of them, and after all."""
    with _cluster(2) as (local, folder), ThreadPoolExecutor(4) as pool:
        leader, packed = Leader(local.access), pack(_job(folder, 2, 2, 1000))

        def come_and_go(number: int) -> None:
            if number < 10 or number % run_every == 0:
                (run := Cluster(leader).submit(packed)).wait()
            else:
                run = Cluster(leader).run(stores.new_run_id("job"))
                stores.upload(leader, leader.ask(Submit(run.id, packed.spec())), packed)
            run.delete()

        for first, end in ((0, 10), (10, runs // 10), (runs // 10, runs)):
            list(pool.map(come_and_go, range(first, end)))
            time.sleep(_SETTLE_S)
            with contextlib.closing(sqlite3.connect(local.state / "ledger.sqlite")) as ledger:
                query = "SELECT count(*), sum(length(value)) FROM ledger"
                keys, nbytes = ledger.execute(query).fetchone()
            print(f"after {end:,} runs: the ledger has {keys} keys and {nbytes} bytes")
            files = _files(local.folders)
            print(f"  the nodes: {len(files)} files, {sum(f.stat().st_size for f in files)} bytes")
            for name, process in _processes(local).items():
                memory = process.memory_info()
                private = f"{(memory.rss - memory.shared) / 1e6:.1f} MB"
                counts = f"{process.num_fds()} descriptors, {process.num_threads()} threads"
                print(f"  {name}: {private}, {counts}", flush=True)


@main.command()
@click.option("--nodes", default=8)
@click.option("--steps", default=640)
@click.option("--result-bytes", default=2_300_000)
def spread(nodes: int, steps: int, result_bytes: int) -> None:
    """How much of a run's results each node has, and how fast they can be read."""
    with _cluster(nodes) as (local, folder):
        job = _job(folder, steps, nodes, result_bytes)
        (run := Cluster(Leader(local.access)).submit(job, nodes_min=nodes)).wait()
        time.sleep(_SETTLE_S)
        archives = sorted(local.folders.glob("*/runs/*/results"))
        sizes = (sum(path.stat().st_size for path in _files(each)) for each in archives)
        print("MB on each node:", *(round(size / 1e6) for size in sizes))
        began = time.monotonic()
        assert [each["step"] for each in run] == list(range(steps))
        rate = steps / (time.monotonic() - began)
        print(f"read {rate:,.0f} results a second, {rate * result_bytes / 1e6:.0f} MB/s")


@lockstep.task
def _fill(before: object, step: int, nbytes: int, cost_s: float) -> object:
    until = time.thread_time() + cost_s
    while time.thread_time() < until:
        pass
    array = lockstep.empty(nbytes // 8, float)
    array[:] = step
    return array


@main.command()
@click.option("--mb", default=100, help="A snapshot's size.")
@click.option("--steps", default=50)
@click.option("--keep-every", default=5)
@click.option("--step-s", default=0.5, help="Of computing, on four cores. 0 is the worst case.")
@click.option("--pairs", default=3)
def kept(mb: int, steps: int, keep_every: int, step_s: float, pairs: int) -> None:
    """What a kept snapshot costs, with its way to the output folder."""

    def simulate(step: lockstep.SimulationStep) -> None:
        before = step.previous("x") if step.number else None
        step.save("x", _fill(before, step.number, mb * 10**6 // 16, step_s / 4))

    def measure(every: int) -> tuple[float, float]:
        with _cluster(2) as (local, folder):
            shape = {"partitions": 16, "steps": steps, "keep_every": every}
            program = lockstep.Program(simulate=simulate, analyse=lambda step: None, **shape)
            run = Cluster(Leader(local.access)).submit(program, nodes_min=2)
            vaults = [each for name, each in _processes(local).items() if "vault" in name]
            own = [*vaults, psutil.Process(os.getpid())]
            before_s = sum(sum(each.cpu_times()[:2]) for each in own)
            wall_s = run.fetch(folder / "out", follow=True)["wall_s"]
            assert len(lockstep.kept_steps(folder / "out")) == (every and -(-steps // every))
            return wall_s, sum(sum(each.cpu_times()[:2]) for each in own) - before_s

    for _ in range(pairs):
        (wall_s, cpu_s), (kept_wall_s, kept_cpu_s) = measure(0), measure(keep_every)
        print(
            f"{wall_s:.1f} s without and {kept_wall_s:.1f} s with. Every 100th would add "
            f"{(kept_wall_s / wall_s - 1) * keep_every:.1f}% to the wall time, and "
            f"{(kept_cpu_s / cpu_s - 1) * keep_every:.1f}% to the CPU time of saving"
        )


def _write_plainly(path: Path, nbytes: int) -> None:
    part = os.urandom(1 << 20)
    with LOCAL.open(path, REPLACE) as file:
        for at in range(0, nbytes, len(part)):
            file.write_at(part, at)
            file.uncache(at, len(part))  # Starts it on its way.
        file.sync()


@main.command()
@click.option("--nodes", default=8)
@click.option("--mb", default=1500, help="A snapshot's size.")
@click.option("--partitions", default=512)
@_cluster_option
def out(nodes: int, mb: int, partitions: int, cluster: Path | None) -> None:
    """How fast a kept snapshot, the last one and a checkpoint come out, beside the disk's speed."""

    def simulate(step: lockstep.SimulationStep) -> None:
        step.save("x", _fill(None, step.number, mb * 10**6 // partitions, 0))

    def timed(what: str, action: Callable[[], object]) -> None:
        os.sync()
        began = time.monotonic()
        action()
        print(f"{what}: {mb / (time.monotonic() - began):.0f} MB/s", flush=True)

    with _site(cluster, nodes) as (leader, folder):
        shape = {"partitions": partitions, "steps": 2}
        program = lockstep.Program(simulate=simulate, analyse=lambda _: None, keep_every=2, **shape)
        (run := Cluster(leader).submit(program, nodes_min=nodes)).wait()
        record, target = leader.ask(Inspect(run.id)).record, folder / "out"
        (target / DRAFTS).mkdir(parents=True)
        timed("the disk", lambda: _write_plainly(folder / "plain", mb * 10**6))
        with contextlib.closing(Downloader(leader, run.id, target, lambda _: True)) as downloader:
            timed("kept", lambda: downloader.download(0, None))
            timed("last", lambda: downloader.download_last(record))
        timed("checkpoint", lambda: checkpoint.write(leader, record, folder / "c", lambda _: None))
        run.delete()


@main.command()
@click.option("--steps", default=20_000)
@click.option("--result-bytes", default=100)
def refill(steps: int, result_bytes: int) -> None:
    """How long a node that has lost its disk takes to get its half of all copies back."""
    with _cluster(2) as (local, folder):
        (run := Cluster(Leader(local.access)).submit(_job(folder, steps, 2, result_bytes))).wait()
        time.sleep(_SETTLE_S)
        node, disk = local.pids()["node-001"], local.folders / "node-001"
        os.kill(node, signal.SIGSTOP)
        shutil.rmtree(disk / "runs")
        os.kill(node, signal.SIGKILL)
        first_at, rows = None, 0
        while rows < steps:
            time.sleep(0.02)
            if not (file := disk / f"runs/{run.id}/results/results.db").exists():
                continue
            first_at, path = first_at or time.monotonic(), f"file:{file}?mode=ro"
            with contextlib.suppress(sqlite3.Error), contextlib.closing(_open(path)) as archive:
                [rows] = archive.execute("SELECT count(*) FROM results").fetchone()
        assert first_at
        print(f"refilled {steps / (time.monotonic() - first_at):.0f} results a second")


_FORMS = {
    "none": "[analysis]\n",
    "kept": "keep_every = 1\n[analysis]\n",
    **{e: f'[analysis]\ndump_every = 1\ndump_format = "{e}"\n' for e in ("binary", "text")},
}


@main.command()
@click.option("--cells", default=100, help="Along each side, with four atoms each.")
@click.option("--nodes", default=4)
@click.option("--cores", default=8, help="Of each node.")
@click.option("--timesteps", default=60, help="Of each step.")
@click.option("--forms", default="none,binary,text", help=f"Of {', '.join(_FORMS)}.")
@_cluster_option
def dumps(
    cells: int, nodes: int, cores: int, timesteps: int, forms: str, cluster: Path | None
) -> None:
    """What a dump or a kept snapshot in every step adds to a step of `md`."""
    steps, first, last = 9, 2, 7  # The last line waits for all snapshots.
    for form in forms.split(","):
        with _site(cluster, nodes, cores, False) as (leader, folder), ThreadPoolExecutor() as pool:
            (job := folder / "job.toml").write_text(
                f'app = "md"\nsteps = {steps}\ntimesteps_per_step = {timesteps}\n'
                f"lattice = {{ cells = {cells}, density = 0.8442 }}\ninitial_temperature = 1.44\n"
                f"keep_last = false\n{_FORMS[form]}"
                "frame_every = 0\nrdf_bins = 0\nclusters = false\n"
            )
            run, times = (
                Cluster(leader).submit(job, nodes_min=nodes),
                dict[tuple[str, int], float](),
            )
            fetching = pool.submit(run.fetch, out := folder / "out", follow=True)
            while not fetching.done():
                ends = {"published": run.status().record.published, "lines": last_step(out)}
                for what, end in ends.items():
                    times = {(what, n): time.monotonic() for n in range(end + 1)} | times
                time.sleep(0.05)
            fetching.result()
            mb = sum(path.stat().st_size for path in _files(out)) / 1e6 / steps
            paces = (f"{e} {(times[e, last] - times[e, first]) / (last - first):.2f}" for e in ends)
            late_s = time.monotonic() - times["published", last]
            print(
                f"{form}, {mb:.0f} MB a step. Seconds a step: {', '.join(paces)}. "
                f"All had come {late_s:.1f} s after the last step but one",
                flush=True,
            )
            run.delete()


def _open(uri: str) -> sqlite3.Connection:
    return sqlite3.connect(uri, uri=True)


if __name__ == "__main__":
    main()
