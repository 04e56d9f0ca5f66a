"""Which nodes the leader can count on, and why not the others."""

import statistics
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field

from lockstep.controller.core.consensus.fenced_key import LeaderContext
from lockstep.controller.core.effects import LinkId, Note, Tell
from lockstep.controller.core.membership.health import RECOVERY_S, Case, Health, Symptom
from lockstep.protocol.control import REPORT_EVERY_S, Disk, Hello, Probe, Report, Revoked, ToNode
from lockstep.protocol.racks import Place, Racks
from lockstep.protocol.record import Member
from lockstep.protocol.releases import work_together

SILENCE_S = 2.5
_SILENCE_PER_NODE_S = 0.002  # A large cluster has more chances to raise a false alarm.
_QUIET_S = 1.5 * REPORT_EVERY_S
_STARVED_FROM_S = 0.15  # A well node's report waits for one tick at most.
_STARVED_PATIENCE = 3
_STRIKE_MEMORY_S = 30.0
_RETURNS_KEPT = 2
_DISK_STRIKES = 3
_DISK_REST_S = 20.0  # A run on two machines waits for it, and has 30 s to go on after a heal.
_FULL_PATIENCE_S = 20.0  # A write may only be waiting until older copies are deleted.
_PROBE_EVERY_S = 0.5
_ASIDE_SHARE = 3  # One in so many nodes. If more seem sick, the cause is not theirs.

_CUT_OFF = Symptom("it was out of reach")
_RESTARTED = Symptom("it keeps restarting", 0.8 * RECOVERY_S)  # Once may be its repair.
_LINK_LOST = Symptom("its links keep breaking", 0.4 * RECOVERY_S)
_DISK_FAILED = Symptom("its disk keeps failing", 0.8 * RECOVERY_S, 60.0)


@dataclass
class NodeState:
    hello: Hello
    link: LinkId | None
    heard_at: float
    report: Report
    greeted_at: float = 0.0
    usable_at: float = 0.0  # When it was last heard while it was not set aside.
    back_at: list[float] = field(default_factory=list)  # When this process last came back.
    reported_at: float | None = None
    unread_s: float = 0.0  # For how long the leader has been held up since then.
    lapse: int = 0  # The number of its last one: see `Membership.lapses`.
    late_s: float = 0.0  # The recent mean, beyond the time between two reports.
    silent: bool = False
    is_excused: bool = False  # It fell silent together with a large part of the cluster.
    cut_from: str | None = None  # It is set aside until it and this peer reach each other.
    probed: set[tuple[str, str]] = field(default_factory=set)  # Who has reached whom since then.
    may_swap: bool = False  # Nothing says that it is more to blame for the cut than that peer.
    resting_until: float = 0.0  # It is set aside because its disk keeps failing.
    roomy_at: float = 0.0  # When it last had no write that waited for space.
    stays_full: bool = False
    strikes: list[float] = field(default_factory=list)
    disk_strikes: list[float] = field(default_factory=list)

    @property
    def member(self) -> Member:
        return self.hello.member

    @property
    def place(self) -> Place:
        return Place(self.member.machine, self.hello.rack)

    @property
    def cores(self) -> int:
        return self.hello.cores


class Membership:
    def __init__(
        self, context: LeaderContext, version: str, present_at: Mapping[str, float], now: float
    ) -> None:
        """The controller keeps `present_at`, also from before it led."""
        self.nodes: dict[str, NodeState] = {}
        self.up: dict[str, NodeState] = {}  # The nodes that runs may use, in order of name.
        self.draining: frozenset[str] = frozenset()
        self.given_up: frozenset[str] = frozenset()  # Those of `draining` that are gone for good.
        self.leaving: frozenset[str] = frozenset()  # They are about to stop, and can be spared.
        self.unwilling: frozenset[str] = frozenset()  # Those that are draining or leaving.
        self.indispensable: frozenset[str] = frozenset()  # Draining, but a run needs their memory.
        self.outgoing_voters: frozenset[str] = frozenset()  # Orders need them until others vote.
        self.health = Health()
        # Those of `up` that are on probation. They serve what they hold, and get nothing more.
        self.aside: dict[str, Case] = {}
        self.changes = 0  # Counts changes of `up`, `draining` and the probations.
        self.lapses = 0  # Counts overdue reports. Each may have been a cut too brief to evict for.
        self.late_s = 0.0  # Of the median node.
        self.places: dict[str, Place] = {}  # Of every node that is not forgotten.
        self.without_room: set[str] = set()  # Their last reports name runs whose copies wait.
        self._racks: tuple[object, Racks] | None = None
        self._expected = 0  # The most nodes that any record names.
        self._required = (0, 0, frozenset[str]())  # See `require`.
        self._health_changes = 0
        self._present_at = present_at
        self._names: dict[LinkId, str] = {}
        self._context = context
        self._version = version
        self._began_at = self.ticked_at = self._probe_at = now
        self._first_hello_at: float | None = None
        self._stale = False

    @property
    def silence_s(self) -> float:
        return SILENCE_S + _SILENCE_PER_NODE_S * max(len(self.nodes), self._expected)

    @property
    def starved(self) -> bool:
        """Most nodes wait for a CPU, so a silent one is more likely late than dead."""
        return self.late_s > _STARVED_FROM_S

    def warming_up(self, now: float) -> bool:
        """So soon after an election, a node that has not said hello may be perfectly well."""
        return now - self._began_at < self.silence_s

    def is_gathering(self, now: float) -> bool:
        """Whether the first nodes have only just come, however long after the election."""
        first = self._first_hello_at
        return self.warming_up(now) or (first is not None and now - first < self.silence_s)

    def awaits_hello(self, now: float) -> bool:
        """No node has said hello, or one that seems alive has yet to."""
        alive = (name for name, at in self._present_at.items() if now - at < self.silence_s)
        return not self.nodes or any(name not in self.nodes for name in alive)

    def is_lost(self, member: Member, now: float) -> bool:
        if member.name not in self.nodes:
            return not self.warming_up(now)
        return member.name not in self.up or self.up[member.name].member != member

    def is_silent(self, name: str) -> bool:
        return name not in self.nodes or self.nodes[name].silent

    def is_quiet(self, name: str, now: float) -> bool:
        """Whether a node is down or its report is overdue. One that flaps may have gone again."""
        return name not in self.up or now - self.up[name].heard_at >= _QUIET_S

    def is_linked(self, name: str) -> bool:
        return not self.is_silent(name) and self.nodes[name].link is not None

    def absent_s(self, name: str, now: float) -> float:
        return now - (self.nodes[name].usable_at if name in self.nodes else self._began_at)

    def stores(self) -> dict[str, Member]:
        """The nodes that may be given copies. Draining ones serve only as a last resort."""
        members = {name: node.member for name, node in self.up.items() if name not in self.aside}
        willing = {name: each for name, each in members.items() if name not in self.unwilling}
        return willing if machines(willing.values()) > 1 else members

    def racks(self) -> Racks:
        """Where each node's second copies go, among the `stores`."""
        state = (self.changes, len(self.places), stores := self.stores())
        if self._racks is None or self._racks[0] != state:
            self._racks = (state, self.racks_of(stores))
        return self._racks[1]

    def racks_of(self, stores: Collection[str]) -> Racks:
        return Racks(self.places | {name: node.place for name, node in self.up.items()}, stores)

    def workers(self) -> dict[str, NodeState]:
        """The nodes that may be given partitions. Draining ones serve only as a last resort."""
        usable = {n: node for n, node in self.up.items() if node.cores and n not in self.aside}
        return {name: node for name, node in usable.items() if name not in self.unwilling} or usable

    def draining_while_full(self) -> list[str]:
        """Those whose copies have two other machines to go to."""
        full = [n for n in sorted(self.draining) if n in self.up and self.up[n].stays_full]
        return [name for name in full if name not in self.stores()]

    def barred(self, run: str, memory_bytes: int = 0) -> dict[str, Case]:
        """The nodes that get none of a run's tasks. It keeps the memory that it needs."""
        if not (cases := self.health.on_probation(run)):
            return {}
        rest, barred = self.workers(), dict[str, Case]()
        most = machines(node.member for node in rest.values()) // _ASIDE_SHARE
        for case in (each for each in cases if each.node not in barred):
            others = [node.hello.memory_bytes for name, node in rest.items() if name != case.node]
            is_own = case.run == run
            is_spare = others and sum(others) >= memory_bytes
            out = machines(self.up[name].member for name in (*barred, case.node) if name in self.up)
            is_rare = out <= max(most, 2 * is_own)  # A failing task may need a third machine.
            if (is_own and case.is_grave) or (is_spare and is_rare):
                barred[case.node] = case
                rest.pop(case.node, None)
        return barred

    def charge(self, name: str, symptom: Symptom, run: str = "") -> None:
        """With `run`, only that run's tasks have shown it. A draining node is being seen to."""
        if run or name not in self.draining:
            before = self.health.cases.get((name, run), Case(name)).left_s
            self.health.charge(name, symptom, len(self.nodes), run)
            if run and self.health.cases[name, run].left_s and not before:
                self._context.out.append(Note(f"{name} is set aside for run {run}: {symptom.why}"))

    def require(self, nodes: int, memory_bytes: int, working: frozenset[str]) -> None:
        """No node stays aside that a run needs to have so many, with so much memory.

        Nor does a draining one leave that is still `working`. One that has left may be off soon.
        """
        required = nodes, memory_bytes, working & self.draining
        self._stale |= bool(self.aside or self.draining) and self._required != required
        self._required = required

    def tell(self, name: str, message: ToNode) -> None:
        """A node that is refused still serves its copies, so it must know whom to turn away."""
        node = self.nodes.get(name)
        if (
            node
            and node.link is not None
            and (isinstance(message, Revoked) or not self.refusal(name))
        ):
            self._context.out.append(Tell(node.link, message))

    def join(self, link: LinkId, hello: Hello, now: float) -> bool:
        """Refuses a second process under the name of one that is plainly alive."""
        name = hello.member.name
        old = self.nodes.get(name)
        if old is not None and old.member == hello.member:
            old.hello, old.link, self._names[link] = hello, link, name
            self.heard(old, now)
            return True
        if old is not None and old.link is not None and now - old.heard_at < 1:
            self._context.out.append(Note(f"refused a second node named {name}"))
            return False
        if not (self.nodes or self.warming_up(now)):
            self._first_hello_at = now
        if old is not None and not (old.is_excused or old.report.is_leaving):
            self.charge(name, _RESTARTED)
        report = Report(0, 1.0, [], Disk(hello.disk_bytes))
        self.nodes[name] = NodeState(hello, link, now, report, greeted_at=now, usable_at=now)
        self._names[link] = name
        self._changed(f"{name} joined from {hello.member.machine} with {hello.cores} cores")
        if refusal := self.refusal(name):
            self._context.out.append(Note(f"refused {name}: {refusal}"))
        return True

    def on_link(self, link: LinkId) -> NodeState | None:
        """The node that has said hello on a link, unless it has a newer one."""
        node = self.nodes.get(self._names.get(link, ""))
        return node if node is not None and node.link == link else None

    def closed(self, link: LinkId) -> None:
        if node := self.on_link(link):
            node.link = None
        self._names.pop(link, None)

    def expect(self, nodes: int) -> None:
        self._expected = max(self._expected, nodes)

    def refusal(self, name: str) -> str:
        """A node that may speak differently is listed, but gets no orders and is not believed."""
        if work_together(found := self.nodes[name].hello.version, self._version):
            return ""
        return (
            f"it runs Lockstep {found}, and the leader {self._version}: "
            "install the same release on every host, and restart those that you change"
        )

    def heard(self, node: NodeState, now: float) -> None:
        node.heard_at = now
        if node.silent:
            if not node.is_excused:
                self.charge(node.member.name, _CUT_OFF)
            node.silent = node.is_excused = False
            self._changed(f"{node.member.name} is back")
        if not self.trouble(node.member.name):
            node.usable_at = now

    def reported(self, node: NodeState, report: Report, now: float) -> None:
        old, node.report = node.report, report
        if node.reported_at is not None:
            # Reports that were held up on their way come in a burst, and even out again.
            late_s = min(now - node.reported_at - REPORT_EVERY_S, 2 * REPORT_EVERY_S)
            node.late_s += (late_s - node.late_s) / 8
            stalled_s = now - self.ticked_at  # The next tick has yet to see that.
            unread_s = node.unread_s + stalled_s * (stalled_s > _PROBE_EVERY_S)
            if now - node.reported_at - unread_s >= _QUIET_S:
                node.lapse = self.lapses = self.lapses + 1
        node.reported_at, node.unread_s = now, 0.0
        self.heard(node, now)
        self.without_room.discard(node.member.name)
        if report.disk.without_room:
            self.without_room.add(node.member.name)
        node.roomy_at = max(node.roomy_at, node.greeted_at) if report.disk.full else now
        was_full, node.stays_full = node.stays_full, now - node.roomy_at > _FULL_PATIENCE_S
        self._stale |= node.stays_full and not was_full and node.member.name in self.draining
        if report.is_leaving != old.is_leaving:
            self._changed(f"{node.member.name} {'is leaving' if report.is_leaving else 'stays'}")
        if report.disk_failing != old.disk_failing:
            if old.disk_failing:
                self.charge(node.member.name, _DISK_FAILED)
            state = "fails" if report.disk_failing else "works again"
            self._changed(f"the disk of {node.member.name} {state}")

    def drain(self, names: Iterable[str], given_up: Iterable[str] = ()) -> None:
        self.draining, self.given_up, self._stale = frozenset(names), frozenset(given_up), True
        self.unwilling = (self.draining - self.indispensable) | self.leaving

    def blame_link(self, accuser: str, accused: str, now: float) -> None:
        """Sets aside one end of a link between two nodes that reach the leader.

        Links fail by machine. Node by node, both ends would go, and both copies of some piece.
        """
        if accuser not in self.up or accused not in self.up:
            return
        if self.up[accused].link is None:
            self._evict(self.up[accused])  # Its process is gone, so there is no need to wait.
            return
        pair = [self.up[accused], self.up[accuser]]
        # Of only two machines, neither can be spared, and the accused may just have died.
        spare = machines(node.member for node in self.nodes.values() if not node.silent) > 2
        whole = spare and machines(node.member for node in pair) > 1
        ends = {node.member.name: self._beside(node) if whole else [node] for node in pair}
        for node in (*ends[accused], *ends[accuser]):
            node.strikes = _recent(node.strikes, now)
        culprit, other = sorted(pair, key=lambda node: -len(node.strikes))
        self._set_aside(ends[culprit.member.name], other, whole and len(culprit.strikes) == 1)

    def swap_ends(self, name: str) -> None:
        """A run cannot do without a node. If it is set aside for a link, the other end may be."""
        node = self.nodes.get(name)
        if node is None or node.silent or not node.may_swap or node.cut_from not in self.up:
            return
        assert node.cut_from is not None
        peer = self.nodes[node.cut_from]
        for each in self.nodes.values():
            if each.member.machine == node.member.machine and each.may_swap:
                self._take_back(each)
        self._set_aside(self._beside(peer), node, may_swap=False)

    def blame_disk(self, name: str, now: float) -> None:
        node = self.nodes[name]
        node.disk_strikes = _recent(node.disk_strikes, now)
        if len(node.disk_strikes) >= _DISK_STRIKES:
            node.resting_until = now + _DISK_REST_S
            node.disk_strikes = []
            self._changed(f"{name} is set aside: its disk keeps failing")

    def reached(self, node: NodeState, peer: str) -> None:
        """A link may work in one direction only, so both ends must have reached the other."""
        name = node.member.name
        for aside, other in ((node, peer), (self.nodes.get(peer), name)):
            if aside is not None and aside.cut_from == other:
                aside.probed.add((name, peer))
                if (peer, name) in aside.probed:
                    self._take_back(aside)
                    self.charge(aside.member.name, _LINK_LOST)

    def tick(self, now: float) -> None:
        stalled_s, self.ticked_at = now - self.ticked_at, now
        probing = now >= self._probe_at
        if probing:
            self._probe_at = now + _PROBE_EVERY_S
            self.late_s = statistics.median_low([n.late_s for n in self.up.values()] or [0.0])
        if stalled_s > _PROBE_EVERY_S:  # This process was held up: the silence is its own.
            self._began_at += stalled_s * self.warming_up(now - stalled_s)
            for node in self.nodes.values():
                node.heard_at = min(now, node.heard_at + stalled_s)
                node.unread_s += stalled_s * ((node.reported_at or 0.0) < now - stalled_s / 2)
        self.health.tick(min(stalled_s, _PROBE_EVERY_S), self.up, lambda n: self.is_quiet(n, now))
        deadline = now - self.silence_s
        if self.warming_up(now) and self._rest_are_silent(deadline):
            self._began_at -= self.silence_s
        # When a whole machine dies, one recovery must do for all its nodes.
        ailing = {n.member.machine for n in self.nodes.values() if n.silent or n.cut_from}
        linked_deadline = now - self.silence_s * (_STARVED_PATIENCE if self.starved else 1)
        for name, node in self.nodes.items():
            overdue = node.heard_at < (deadline if node.link is None else linked_deadline)
            gone = node.link is None and node.member.machine in ailing
            if (gone or overdue) and not node.silent:
                self._evict(node)
            if node.resting_until and now > node.resting_until:
                node.resting_until = 0.0
                self.charge(name, _DISK_FAILED)
                self._changed(f"{name} may try its disk again")
            if node.cut_from is not None and probing and not self._stale:
                self._probe(node, self.nodes[node.cut_from])

    def settle(self) -> None:
        if self._stale or self._health_changes != self.health.changes:
            self._stale = False
            self.changes += 1
            names = sorted(self.nodes, key=lambda name: (len(name), name))
            up = {name: self.nodes[name] for name in names if not self.trouble(name)}
            for name, node in up.items():
                if name not in self.up and node.reported_at is not None:
                    node.back_at = [*node.back_at[-_RETURNS_KEPT:], self.ticked_at]
            self.up = up
            self._choose_aside()
            self._health_changes = self.health.changes

    def validate(self) -> None:
        usable = {name: node for name, node in self.nodes.items() if not self.trouble(name)}
        assert self._stale or self.up == usable, "a change of the usable nodes was not counted"
        assert self.given_up <= self.draining
        assert self.aside.keys() <= self.up.keys()
        for name, node in self.nodes.items():
            assert node.link is None or self._names[node.link] == name
            assert node.cut_from is None or node.cut_from in self.nodes.keys() - {name}

    def trouble(self, name: str) -> str:
        """Why a node cannot be used, if so."""
        node = self.nodes[name]
        if node.silent:
            return "silent"
        if self.refusal(name):
            return "refused"
        if node.cut_from is not None:
            return "cut off"
        if node.resting_until or node.report.disk_failing:
            return "disk failing"
        return ""

    def _choose_aside(self) -> None:
        """The worst of those on probation, as far as they can be spared. The rest are pardoned."""
        before, self.aside = self.aside, {}
        rest = {name: node for name, node in self.up.items() if name not in self.draining}
        staying = {name: node for name, node in rest.items() if not node.report.is_leaving}
        rest = staying if self._suffice([*staying.values()]) else rest
        self.leaving = frozenset(n for n, node in self.up.items() if node.report.is_leaving) - {
            *rest
        }
        lacking = self._required[1] - sum(n.hello.memory_bytes for n in rest.values() if n.cores)
        drained = (n for n in self.draining & self._required[2] if n in self.up and rest)
        self.indispensable = frozenset(drained if lacking > 0 else ())
        self.unwilling = (self.draining - self.indispensable) | self.leaving
        for case in (each for each in self.health.on_probation() if each.node in self.up):
            others = [node for name, node in rest.items() if name != case.node]
            if len(self.aside) < len(self.up) // _ASIDE_SHARE and self._suffice(others):
                self.aside[case.node] = case
                rest.pop(case.node, None)
                if case.node not in before:
                    self._context.out.append(Note(f"{case.node} is set aside: {case.why}"))
            elif not self.is_gathering(self.ticked_at):
                self.health.pardon(case.node)

    def _suffice(self, nodes: list[NodeState]) -> bool:
        memory = [node.hello.memory_bytes for node in nodes if node.cores]
        enough = len(memory) >= max(1, self._required[0]) and sum(memory) >= self._required[1]
        return enough and machines(node.member for node in nodes) > 1

    def _probe(self, node: NodeState, peer: NodeState) -> None:
        """Links fail by machine, so a peer that is out itself is replaced by one beside it."""
        if target := self.up.get(peer.member.name) or next(iter(self._beside(peer)), None):
            node.cut_from = target.member.name
            self.tell(node.member.name, Probe(self._context.term.epoch, target.member))
            self.tell(target.member.name, Probe(self._context.term.epoch, node.member))
        else:
            self._take_back(node)

    def _set_aside(self, nodes: Iterable[NodeState], peer: NodeState, may_swap: bool) -> None:
        for node in nodes:
            node.cut_from, node.probed, node.may_swap = peer.member.name, set(), may_swap
            self._changed(f"{node.member.name} is set aside: no link to {node.cut_from}")

    def _take_back(self, node: NodeState) -> None:
        node.cut_from, node.may_swap = None, False
        self._changed(f"{node.member.name} no longer lacks a link")

    def _beside(self, node: NodeState) -> list[NodeState]:
        return [each for each in self.up.values() if each.member.machine == node.member.machine]

    def _rest_are_silent(self, since: float) -> bool:
        """A standby listens too, so a node that died with the last leader costs no second wait."""
        rest = [at for name, at in self._present_at.items() if name not in self.nodes]
        knows_all = 0 < self._expected <= len(self._present_at)
        return knows_all and 0 < len(rest) < len(self.nodes) and max(rest) < since

    def _evict(self, node: NodeState) -> None:
        node.silent = True
        since = node.heard_at - self.silence_s
        fallen = [each for each in self.nodes.values() if each.silent and each.heard_at > since]
        for each in fallen if len(fallen) > max(1, len(self.nodes) // _ASIDE_SHARE) else ():
            each.is_excused = True
        self._changed(f"{node.member.name} is evicted: it is silent")

    def _changed(self, why: str) -> None:
        self._stale = True
        self._context.out.append(Note(why))


def machines(members: Iterable[Member]) -> int:
    return len({member.machine for member in members})


def _recent(strikes: list[float], now: float) -> list[float]:
    return [at for at in strikes if now - at < _STRIKE_MEMORY_S] + [now]
