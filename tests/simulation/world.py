"""A whole simulated cluster, in one process and from one seed."""

import itertools
import math

from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Kind, RunSpec
from tests.promises.history import Begun
from tests.simulation.audit import Audit
from tests.simulation.clock import Clock
from tests.simulation.controller import ControllerProcess
from tests.simulation.host import Host
from tests.simulation.ledger import Ledger
from tests.simulation.network import Network
from tests.simulation.users import BUNDLE_DIGEST, Client, Owner, Reader


class World:
    is_jobs = False  # If so, it needs `hand_on`.
    has_right_clocks = False  # If not, each controller starts with a date that is hours off.

    def __init__(self, seed, cores, controllers=3, racks=None):
        """`cores` has an entry for each node, and each gets a machine of its own.

        `racks` gives a machine's rack from its number. By default each has its own, in an order
        that makes mates of the machines 0 and 1, 2 and 3, and so on.
        """
        self.racks = racks or (lambda number: f"row-{number % 2}-rack-{number}")
        self.clock = Clock(seed)
        self.random = self.clock.random
        self.history = []
        self.story = []  # For people: what happened, and when.
        self.network = Network(self.clock)
        self.audit = Audit(self)
        self.ledger = Ledger(self.network, self.audit.on_write)
        self.ports = itertools.count(2, 2)
        self.programs, self.owners, self.readers = {}, {}, {}
        self.scrambling = 0  # While above 0, grants are delayed, repeated and reordered.
        self.faults_begun = 0
        self.faults = 0  # In effect now.
        self.is_random = False  # A seed has drawn it, and no story.
        self.brewing = False  # More are to come.
        self.stranded = {}  # By host that was cut off: the runs that it worked for until then.
        self.owed_by = []  # Each `Healed` event that has a deadline, with those of these runs.
        self.gone = []  # Machines that were destroyed for good.
        self.given_up = []  # Those of their hosts that the operator has drained.
        self.destructions = 0
        self.replaced_disks = set()  # The names of the nodes whose disks were emptied or put back.
        self.restarted = set()  # The names of the nodes that have.
        self.damaged = set()  # And of those with a copy that went bad.
        self.erring = set()  # And of those that have computed wrong numbers.
        self.wrong_pieces = set()  # The digests of those that their ranks have miscomputed.
        self.victim = None  # The last host that a fault struck.
        self.retired = None  # A host that was drained for good.
        self.retired_in_calm = False
        names = [f"control-{index}" for index in range(controllers)]
        self.controllers = {name: ControllerProcess(self, name) for name in names}
        self.hosts = []
        for index, count in enumerate(cores):
            self.add_node(f"machine-{index}", count)

    def add_node(self, machine, cores):
        host = Host(self, f"node-{len(self.hosts)}", machine, cores)
        host.rack = self.racks([*self.machines, machine].index(machine))
        self.hosts.append(host)
        host.start()
        return host

    @property
    def leader(self):
        """The controller that believes it holds the highest epoch, if any."""
        leading = [c for c in self.controllers.values() if c.alive and c.core.election.term]
        return max(leading, key=lambda each: each.core.election.term.epoch, default=None)

    @property
    def may_wait_for_the_dead(self):
        """After a single loss, only restarts and bad copies can leave too few witnesses."""
        gone = [machine for machine, _ in self.gone]
        dead = {host.name for host in self.hosts if host.machine in gone}
        restarted = (self.restarted | self.damaged) - dead

        def lacks_witnesses(pairs, voters):
            of_pieces = any(pair & dead and pair & restarted for pair in pairs)
            no_whole_pair = all(pair & (dead | restarted) for pair in pairs)
            return of_pieces or bool(voters & dead and voters & restarted and no_whole_pair)

        # A dead keeper may have the result that would stand in for a snapshot that is lost.
        ruined = {key.run for key in self.audit.lost if key.kind is Kind.PIECE}
        stands_in = any(dead.intersection(self.audit.records[run].keepers) for run in ruined)
        further = len(gone) > 1 or self.audit.ledgers > 0 or (stands_in and len(self.damaged) > 1)
        pairings = self.audit.pairings
        return bool(gone) and (further or any(itertools.starmap(lacks_witnesses, pairings)))

    @property
    def machines(self):
        """Those with nodes."""
        return list(dict.fromkeys(host.machine for host in self.hosts))

    def lost_its_program(self, run):
        return self.destructions > 1 and not any(run in host.disk.bundles for host in self.hosts)

    def host(self, name):
        return next(host for host in self.hosts if host.name == name)

    def submit(self, run, program, policy="auto", nodes_min=1, size=0, nodes_max=0):
        size = size or program.piece_bytes * program.partitions
        spec = RunSpec(
            name=run,
            bundle=BUNDLE_DIGEST,
            partitions=program.partitions,
            steps=program.steps,
            policy=Policy.parse(policy),
            snapshot_bytes=size,
            nodes_min=nodes_min,
            nodes_max=nodes_max,
            identity=program.identity,
            ranks_max=getattr(program, "ranks_max", 0),
            **getattr(program, "estimates", {}),
        )
        self.programs[run] = program
        self.note(Begun, run, program.partitions)
        owner = self.owners[run] = Owner(self, run, spec)
        self.readers[run] = [Reader(self, name, owner) for name in ("ann", "bob")]

    def request(self, request, patience_s=math.inf):
        """For scripts: `reply = yield from world.request(...)`."""
        return Client(self, "operator").ask(request, patience_s)

    def spawn(self, script, delay_s=0.0):
        kernel = self.network.kernel
        kernel.after(delay_s, kernel.spawn, script)

    def run_until(self, condition, limit_s=120.0, every_s=0.01):
        deadline = self.clock.now + limit_s
        while not condition():
            assert self.clock.now < deadline, "\n".join(["it never happened:", *self.story[-30:]])
            self.clock.run_for(every_s)

    def on_upstream(self, host, message):
        """What the controller gets when a node sends `message`."""
        return message

    def note(self, event, *fields):
        self.history.append(event(self.clock.now, *fields))

    def log(self, text):
        self.story.append(f"{self.clock.now:8.3f} {text}")
