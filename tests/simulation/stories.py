"""A small cluster in mid-run, for scripted stories to start from."""

from lockstep.protocol import client
from lockstep.protocol.graph import Side
from lockstep.protocol.record import Phase
from tests.simulation.program import Program
from tests.simulation.verdict import judge
from tests.simulation.world import World

RUN = "run"


class Story(World):
    """By default the analysis is the bottleneck, so the run sits at the lag limit."""

    def __init__(self, nodes=4, costs_s=(0.1, 0.4), policy="static:1", seed=0, **options):
        super().__init__(seed, cores=[2] * nodes, racks=options.pop("racks", None))
        nodes_min = options.pop("nodes_min", nodes)
        options = {"partitions": nodes, "steps": 30, "deterministic": False} | options
        program = Program(cost_s=lambda side, step, partition: costs_s[side], **options)
        self.submit(RUN, program, policy, nodes_min=nodes_min)

    @property
    def record(self):
        return self.audit.records[RUN]

    @property
    def reason(self):
        return self.owners[RUN].status.reason

    def reach(self, step):
        self.run_until(lambda: self.audit.published[RUN] >= step, limit_s=300)
        return self

    def recover(self):
        """Runs until the next recovery has ended."""
        generation = self.record.generation
        self.run_until(lambda: self.record.attempt > generation, every_s=0.001)

    def wait(self, seconds):
        self.clock.run_for(seconds)

    def begin(self, fault, lasts_s=0.0, *victims):
        self.network.kernel.spawn(fault(self, lasts_s, *victims))

    def go_on_without(self, host):
        """An operator gives a silent node up, and takes that back once the other runs alone."""
        self.run_until(lambda: self.leader.core.leader.membership.is_silent(host.name))
        self.spawn(self.request(client.Drain(host.name, give_up=True)))
        self.run_until(lambda: self.record.degraded)
        self.spawn(self.request(client.Drain(host.name, draining=False)))

    def holders(self, partition=0):
        """The owner of a partition, and its partner."""
        return [self.host(name) for name in self.record.plan.layouts[-1].holders(partition)]

    def owned(self, host):
        return tuple(host.agent.node.table.owned[RUN, side] for side in Side)

    def finish(self):
        problems = judge(self)
        assert problems == [], problems
        assert self.record.phase is Phase.FINISHED, self.record.error
