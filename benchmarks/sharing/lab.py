"""A cluster of virtual cores with many users, and the synthetic runs that they submit."""

import contextlib
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import lockstep
from lockstep.client import access
from lockstep.client.remote import Cluster, Run
from lockstep.cluster.local.local import LocalCluster
from lockstep.net.credentials import Role
from lockstep.protocol.record import Phase

ROUNDS = 2


@dataclass(frozen=True)
class Job:
    partitions: int
    steps: int
    tasks: int = 1  # Of each partition, in each round.
    task_s: float = 0.25
    analysis: float = 1.0  # Its cost, over the simulation's.
    serial_s: float = 0.0
    noise: float = 0.0
    seed: int = 0

    @property
    def width(self) -> int:
        """The cores that one round of its simulation fills."""
        return self.partitions * self.tasks

    @property
    def core_s(self) -> float:
        return self.steps * self.width * self.task_s * ROUNDS * (1 + self.analysis)

    def write(self, path: Path) -> Path:
        cost_s = self.tasks * self.task_s * ROUNDS
        noise = f'schedule = [{{ kind = "noise", sigma = {self.noise} }}]\n' if self.noise else ""
        path.write_text(
            f'app = "synthetic"\nmode = "sleep"\nsteps = {self.steps}\nseed = {self.seed}\n'
            f"partitions = {self.partitions}\nrounds = {ROUNDS}\n"
            "halo_bytes = 1024\ntile_bytes = 1024\nresult_bytes = 4096\n[piece]\nbytes = 8192\n"
            f"[sim]\ncost = {cost_s}\ntasks = {self.tasks}\nserial = {self.serial_s}\n{noise}"
            f"[analysis]\ncost = {cost_s * self.analysis}\ntasks = {self.tasks * ROUNDS}\n{noise}"
        )
        return path


class Lab:
    def __init__(self, local: LocalCluster, folder: Path) -> None:
        self.local = local
        self.folder = folder
        self.cores = local.nodes * local.cores
        self.admin = lockstep.connect(self.access_file("admin", Role.ADMIN))

    def access_file(self, name: str, role: Role = Role.USER) -> Path:
        path = self.folder / f"{name}.pem"
        if not path.exists():
            credential = self.local.authority.issue(role, name).read_bytes()
            access.write(path, self.local.controllers, credential)
        return path

    def user(self, name: str) -> Cluster:
        return lockstep.connect(self.access_file(name))

    def submit(self, user: str, job: Job, **options) -> Run:
        folder = Path(tempfile.mkdtemp(dir=self.folder))
        return self.user(user).submit(job.write(folder / f"{user}.toml"), **options)

    def first_result_s(self, user: str, job: Job) -> float:
        began = time.monotonic()
        run = self.submit(user, job)
        next(iter(run))
        took_s = time.monotonic() - began
        run.wait()
        return took_s

    def check(self, run: Run, job: Job) -> None:
        """Digests do not depend on costs, so the reference need not sleep."""
        paused = run.status().record.phase is Phase.PAUSED
        digests = [each["digest"] for each in run.results(follow=not paused)]
        steps = len(digests) if paused else job.steps
        tiny = replace(job, steps=steps, task_s=1e-7, serial_s=job.serial_s and 1e-7)
        expected = lockstep.run_inline(tiny.write(self.folder / "reference.toml"))
        if digests != [each["digest"] for each in expected]:
            raise AssertionError(f"{run.id} differs from the same program in one process")


@contextlib.contextmanager
def running_lab(nodes: int, cores: int, parent: Path | None = None, **options) -> Iterator[Lab]:
    with (
        tempfile.TemporaryDirectory(dir=parent, prefix="lockstep-lab-") as folder,
        LocalCluster(Path(folder) / "state", nodes, cores, virtual=True, **options) as local,
    ):
        lab = Lab(local, Path(folder))
        while sum(node.state == "up" for node in lab.admin.status().nodes) < nodes:
            local.check()
            time.sleep(0.1)
        yield lab
