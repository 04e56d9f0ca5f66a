"""One node's place in the cluster: what stays the same when its processes restart."""

from tests.promises.history import Running, Worked
from tests.simulation.agent import Agent
from tests.simulation.clock import Process
from tests.simulation.disk import Disk
from tests.simulation.file_system import Drive, FileSystem
from tests.simulation.threads import Scheduler
from tests.simulation.vault import Vault

_RESTART_S = 1.0


class Host:
    def __init__(self, world, name, machine, cores):
        self.name = name
        self.machine = machine
        self.rack = ""
        self.cores = cores
        self.speed = 1.0  # The share of its cores that other processes leave to it.
        self.clock = 1.0  # A slow CPU shows in CPU time too, so no task reveals it.
        self.load_s = 0.6  # The longest that a program takes to load.
        self.load_error = ""  # With which every program fails to load.
        self.ailment = None  # From a task's `Code` or a `Turn`: "dies", "hangs" or "errs".
        self.drive = Drive()
        self.agent = None
        self.started_at = 0.0
        self.outages = 0  # The faults that keep it from starting.
        self.cores_moved = 0
        self.interrupted = 0  # Tasks that ended with their worker.
        self.reported = set()  # The programs that have a `Worked` since it was last healed.
        self._world = world
        self._port = 0
        self.mount(Disk())
        self._threads = self._threads_max = 0

    def mount(self, disk):
        self.disk, self.mounted_at, audit = disk, self._world.clock.now, self._world.audit
        # Looked up at each call, since `storage` wraps the audit's methods later.
        disk.watch(lambda copy: audit.stored(self, copy), lambda key: audit.deleted(self, key))

    def file_system(self):
        """For scripts that put something on the disk. It takes no time."""
        threads = Scheduler(Process(self._world.clock, self.machine))
        threads.hurried = True
        return FileSystem(self.disk, Drive(), threads, self.name)

    def start(self):
        if not self._port or self._world.clock.random.random() < 0.5:
            self._port = next(self._world.ports)
        self._threads, self.started_at = 0, self._world.clock.now
        vault = Vault(self._world, self, self._port + 1)
        if vault.opened:
            self.agent = vault.agent = Agent(self._world, self, vault, self._port)
        else:
            vault.stop()
            self.crash()

    def stop(self):
        self.outages += 1
        if agent := self.agent:
            self.agent, agent.alive = None, False
            self._world.network.bury(agent)
            self._world.network.bury(agent.vault)
            agent.vault.stop()

    def crash(self):
        """Its supervisor starts it again."""
        self.stop()
        self._world.network.kernel.after(_RESTART_S, self.restart)

    def restart(self):
        self.outages -= 1
        if not self.outages:
            self._world.restarted.add(self.name)
            self.start()

    def processes(self):
        return [self.agent, self.agent.vault] if self.agent else []

    def occupy(self, threads):
        self._threads += threads
        if self._threads > self._threads_max:
            self._threads_max = self._threads
            self._world.note(Running, self.name, self.cores, self._threads)

    def worked(self, run, side):
        if (run, side) not in self.reported:
            self.reported.add((run, side))
            self._world.note(Worked, self.name, run, int(side))
