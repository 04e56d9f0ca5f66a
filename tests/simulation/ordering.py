"""Orders among restores of the ledger, while any set of machines is off: no older one may win."""

import math
import traceback
from collections import defaultdict

from msgspec import structs

from lockstep.controller.core.runs.orders import LOST_CHANGE, UNRANKED
from lockstep.protocol import client
from lockstep.protocol.layout import Topology
from lockstep.protocol.record import LAG_STEPS_MAX, Phase
from tests.promises.checkers import violations
from tests.simulation import faults
from tests.simulation.disk import Disk
from tests.simulation.faults.disks import replace_disk
from tests.simulation.resting import cluster_status
from tests.simulation.stories import RUN, Story

_PATIENCE_S = 6.0
_STEPS = 100_000


class StoryWithRightClocks(Story):
    has_right_clocks = True


def give_orders(seed, nodes=None, faults=None):
    """Returns the world as it ended, and what was wrong."""
    count = nodes or 2 + seed % 6
    program = {"partitions": 1 + seed // 6 % count, "steps": _STEPS, "deterministic": True}
    world = Story(count, (0.5, 0.5), seed=seed, **program)
    return _outcome(world, lambda: _Operator(world.reach(1)).play())


def give_orders_apart(seed, nodes=None, faults=None, kind=StoryWithRightClocks):
    """The machines that are off are given up, and return. The run never gets its nodes."""
    count = nodes or 2 + seed % 6
    world = kind(count, seed=seed, steps=_STEPS, nodes_min=count + 1)
    world.wait(10)
    return _outcome(world, _HastyOperator(world).play)


def give_orders_with_wrong_dates(seed, nodes=None, faults=None):
    """Disks are emptied too."""
    return give_orders_apart(seed, nodes, faults, Story)


def _outcome(world, play):
    try:
        return world, play()
    except Exception:
        return world, [traceback.format_exc(limit=-4)]


def call(world, request, patience_s=_PATIENCE_S):
    """The reply, or None if there was none but to wait."""
    replies = []

    def script():
        replies.append((yield from world.request(request, patience_s)))

    world.audit.searches.clear()
    world.spawn(script())
    world.run_until(lambda: replies, limit_s=math.inf, every_s=0.05)
    return replies[0]


class _Operator:
    _nodes_min = 1

    def __init__(self, world):
        self._world = world
        self._backups = [{}]
        self._spare_disks = int(len(world.hosts) > 2)
        # By subject: its last confirmed state, and those that were asked for in vain since.
        self._allowed = defaultdict(lambda: {False}, steps={_STEPS})
        self._published_max = math.inf  # After a stop that came without a warning.

    def play(self):
        world, random = self._world, self._world.random
        world.owners[RUN].holds, world.owners[RUN].has_submitted = 1, True
        orders = [self._stop, self._resume, self._change, self._drain, self._drain, self._revoke]
        mishaps = [self._switch, self._switch, self._restore, self._fail_over, self._empty_disk]
        problems = []
        for _ in range(random.randint(6, 14)):
            self._back_up()
            attempt = world.record.attempt
            for mishap in random.sample(mishaps, random.randint(0, 3)):
                mishap()
            world.wait(random.choice([0, 0.1, 4, 8]))
            if world.record.phase is Phase.RUNNING and world.record.attempt > attempt:
                problems += self._judge({"steps": world.record.spec.steps})
            assert world.audit.published[RUN] <= self._published_max, "a stopped run computes on"
            random.choice(orders)()
        self._switch(world.hosts)
        world.wait(30)
        return problems + self._judge(self._states()) + violations(world.history)

    def _states(self):
        status = cluster_status(self._world)
        [record] = (run.record for run in status.runs)
        states = dict.fromkeys(sorted(self._allowed.keys() - {"stopped", "steps"}), False)
        states |= dict.fromkeys(status.revoked, True)
        states |= {each.member.name: each.state.startswith("drain") for each in status.nodes}
        for name in status.disputed:
            assert self._may_be_disputed(name), (
                f"{name} is disputed, although its last order is known"
            )
            del states[name]
        return states | self._of_run(record)

    def _may_be_disputed(self, name):
        return False

    def _of_run(self, record):
        assert record.phase is not Phase.FAILED, record.error
        return {"stopped": record.phase.stopped, "steps": record.spec.steps}

    def _judge(self, states):
        return [
            f"at {self._world.clock.now:.1f} s, {subject} is {state}, not {self._allowed[subject]}"
            for subject, state in states.items()
            if state not in self._allowed[subject]
        ]

    def _order(self, request, **states):
        reply = call(self._world, request)
        self._world.log(f"ORDER {type(request).__name__} {states}: {type(reply).__name__}")
        confirmed = isinstance(reply, client.RunStatus | client.ClusterStatus)
        for subject, state in states.items():
            self._allowed[subject] = {state} | (set() if confirmed else self._allowed[subject])
        if states.get("stopped") is False:
            self._published_max = math.inf
        return reply if confirmed else None

    def _stop(self):
        world = self._world
        status = self._order(world.random.choice([client.Pause, client.Cancel])(RUN), stopped=True)
        if status and not status.unaware:
            begun = world.audit.published[RUN] + LAG_STEPS_MAX + 1
            self._published_max = min(self._published_max, begun)

    def _resume(self):
        status = self._order(client.Resume(RUN), stopped=False)
        if status and status.record.stop_after is not None:  # The real client has yet to repeat it.
            self._allowed["stopped"].add(True)

    def _change(self):
        steps = _STEPS + len(self._backups)
        spec = structs.replace(self._world.record.spec, steps=steps, nodes_min=self._nodes_min)
        if self._order(client.Cancel(RUN, to_change=True), stopped=True):
            self._order(client.Resume(RUN, spec, Topology()), stopped=False, steps=steps)

    def _drain(self):
        name = self._world.random.choice(self._world.hosts[-2:]).name
        draining = True not in self._allowed[name]
        self._order(client.Drain(name, draining), **{name: draining})

    def _revoke(self):
        serial = f"{len(self._backups):02X}"
        self._order(client.Revoke(serial), **{serial: True})

    def _switch(self, on=None):
        world = self._world
        on = on or world.random.sample(world.hosts, world.random.randint(1, len(world.hosts)))
        world.log(f"ON {sorted(host.name for host in on)}")
        world.audit.searches.clear()
        for host in world.hosts:
            if host.agent and host not in on:
                host.stop()
                host.mount(host.disk.image())
            elif host in on and not host.agent:
                host.restart()

    def _restore(self):
        self._world.begin(faults.kill_controllers, 0.2)
        number = self._world.random.choice(range(len(self._backups)))
        self._world.begin(faults.restore_ledger, 0.1, dict(self._backups[number]))
        self._world.wait(0.3)
        return number

    def _back_up(self):
        self._backups.append(dict(self._world.ledger.keys))

    def _fail_over(self):
        self._world.begin(faults.kill_leader, 0.2)
        self._world.wait(0.3)

    def _empty_disk(self):
        off = [host for host in self._world.hosts if host.agent is None]
        if off and self._spare_disks:
            self._spare_disks -= 1
            self._world.log(f"EMPTIED {off[0].name}")
            replace_disk(self._world, off[0], Disk())


class _HastyOperator(_Operator):
    """Gives up every machine that is off, so any group of machines can confirm an order."""

    _nodes_min = 99

    def __init__(self, world):
        super().__init__(world)
        self._given = []  # The states that each order asked for, and the orders that it knew of.
        self._heard = defaultdict(set)  # By host: the numbers of the orders that it surely knows.
        self._in_ledger, self._in_backups = set(), [set()]

    def _of_run(self, record):
        """A run may stop and ask only if two of its orders clash that knew not of each other."""
        states = {"stopped": record.phase.stopped, "steps": record.spec.steps}
        for line in record.error.splitlines():
            assert line.startswith((UNRANKED, LOST_CHANGE)), record.error
            subject = "stopped" if line == UNRANKED else "steps"
            assert len(self._standing(subject)) > 1, record.error
            states = {key: each for key, each in states.items() if key not in (subject, "stopped")}
        return states

    def _may_be_disputed(self, name):
        return len(self._standing(name)) > 1

    def _standing(self, subject):
        """What the orders for a subject asked for, of which no later such order knew."""
        given = {at: each for at, each in enumerate(self._given) if subject in each[0]}
        overruled = set().union(*(known for _, known in given.values()))
        return {states[subject] for at, (states, _) in given.items() if at not in overruled}

    def _order(self, request, **states):
        self._world.wait(8)
        for name in [host.name for host in self._world.hosts if not host.agent]:
            status = call(self._world, client.Drain(name, give_up=True))
            is_confirmed = isinstance(status, client.ClusterStatus) and not status.absent_voters
            self._allowed[name] = {True} | (set() if is_confirmed else self._allowed[name])
            self._note({name: True})
        if reply := super()._order(request, **states):
            self._note(states)
            if "steps" in states and not self._has_a_record_on():
                self._given.append(({"steps": "lost, if the ledger is"}, set()))
        return reply

    def _has_a_record_on(self):
        return any(RUN in host.disk.records for host in self._world.hosts if host.agent)

    def _note(self, states):
        """The ledger and the machines that are on now all know what any of them knew."""
        on = [host.name for host in self._world.hosts if host.agent]
        known = self._in_ledger.union(*(self._heard[name] for name in on))
        self._in_ledger = known | {len(self._given)}
        self._heard |= dict.fromkeys(on, self._in_ledger)
        self._given.append((states, known))

    def _back_up(self):
        super()._back_up()
        self._in_backups.append(self._in_ledger)

    def _restore(self):
        self._in_ledger = self._in_backups[super()._restore()]

    def _empty_disk(self):
        """Only if another machine has all its orders."""
        hosts, heard = self._world.hosts, self._heard
        off = next((host for host in hosts if host.agent is None), None)
        if off is None or self._world.has_right_clocks or not self._spare_disks:
            return
        if any(heard[each.name] >= heard[off.name] for each in hosts if each is not off):
            super()._empty_disk()
            heard[off.name] = set()
