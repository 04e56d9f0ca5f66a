"""Takes a run off a node on which its tasks die or hang. Only a second machine can fail the run."""

import errno

from msgspec import structs

from lockstep.controller.core.membership.health import Symptom
from lockstep.controller.core.membership.nodes import Membership, machines
from lockstep.controller.core.runs.hung_ranks import HungRanks
from lockstep.controller.core.runs.readiness import can_work
from lockstep.protocol.control import Fatal, Mishap, Straggler
from lockstep.protocol.record import Member, Phase, RunRecord
from lockstep.protocol.releases import AWAITS_RESTART
from lockstep.words import few

_FAILURES_MAX = 3  # In one step. A program may kill its workers in every partition.
_TERM_S = 120.0
_RELIEF = 2
_NO_ROOM = f"[Errno {errno.ENOSPC}]"
_REST_S = 10.0  # Between two attempts on a machine where something kills the run's processes.


class Retrials:
    """Of one run, across its generations."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._failures: dict[tuple[int, str], Fatal] = {}  # By generation and machine.
        self._barred: dict[str, int] = {}  # By node: the step in which it failed.
        self._deaths: dict[int, Mishap] = {}  # Of ranks, by generation.
        self._heavy_step: int | None = None  # Ranks died in it that may have filled their disk.
        self._hung = HungRanks()
        self._untried: Fatal | None = None  # It came while no other machine was up.
        self._killed: tuple[Fatal, float] | None = None  # With the time for the next attempt.
        self._outdated: tuple[Fatal, set[Member]] | None = None  # With the nodes that were up.
        self._oom_kills: dict[str, int] = {}  # By node: at the first such kill in this step.

    def awaited(self) -> str:
        """Why no attempt should begin yet, if so. One machine could save nothing anyway."""
        if self._killed and self._membership.ticked_at < self._killed[1]:
            failure = self._killed[0].error
            return f"waiting to try again, since {' '.join(failure.splitlines()[:2]):.300}"
        if self._outdated and self._members() <= self._outdated[1]:
            return f"waiting, since {self._outdated[0].error}"
        self._outdated = None
        if self._untried is None or not self._is_alone():
            self._untried = None
            return ""
        what = self._untried.error.partition("\n")[0].rstrip(":")
        return f"waiting for a second machine to try again, since {what}"

    def lacks_room_to_repeat(self, record: RunRecord) -> Fatal | None:
        """A step that may have filled the disks, if its next try has no room to load."""
        failures = [each for each in self._failures.values() if _NO_ROOM in each.error]
        if not failures or record.error:
            return None
        membership, plan = self._membership, record.plan
        full = (name for name, each in membership.up.items() if each.stays_full)
        stuck = {name for name in full if not can_work(name, record.id, membership)}
        is_needed = record.phase is Phase.RUNNING and not stuck.isdisjoint(plan.owners)
        return failures[-1] if is_needed or (plan.crew and stuck >= {*plan.crew}) else None

    def excuses(self, failure: Fatal) -> bool:
        """Not if the step has failed without an excuse: it may have filled a shared disk."""
        unexcused = {self._heavy_step, *(each.step for each in self._failures.values())}
        return failure.lacks_room and failure.step not in unexcused

    def judge(self, node: str, failure: Fatal, record: RunRecord) -> Fatal | None:
        """Returns the failure if it counts. Otherwise the run must recover without the machine."""
        if not (failure.retry and record.phase.active) or failure.step > record.last_step:
            return failure
        if self._is_alone():
            self._untried = failure
            return None
        membership, machine = self._membership, self._membership.nodes[node].member.machine
        workers, barred = membership.workers(), membership.barred(record.id)
        others = {each.member.machine for name, each in workers.items() if name not in barred}
        is_first = all(at[1] == machine for at in self._failures)
        step = max(failure.step, record.published + 1)  # A failure to load is in no step.
        if others <= {machine} and is_first and self._may_pass(node, failure):
            self._killed = structs.replace(failure, step=step), membership.ticked_at + _REST_S
            return None
        self._failures.setdefault(
            (failure.generation, machine), structs.replace(failure, step=step)
        )
        in_step = {at: each for at, each in self._failures.items() if each.step == step}
        tried = {at[1] for at, each in in_step.items() if each.retry == failure.retry} | {machine}
        counts = len(tried) > 1 or len(in_step) >= _FAILURES_MAX or others <= {machine}
        if counts and failure.retry == AWAITS_RESTART:  # An upgrade is under way.
            self._acquit(record)
            self._failures.clear()
            self._outdated = failure, self._members()
            return None
        if counts and not self._gang_has_tries(failure.generation):
            self._acquit(record)
            also = f"\nIt also failed on machine {few(sorted(tried - {machine}))}."
            return structs.replace(failure, error=failure.error + also * (len(tried) > 1))
        symptom = Symptom("a task keeps failing there", term_s=2 * _TERM_S)
        for name in (n for n, each in membership.up.items() if each.member.machine == machine):
            self._barred[name] = step
            membership.charge(name, symptom, record.id)
        return None

    def on_mishap(self, node: str, mishap: Mishap, record: RunRecord) -> str:
        """Returns why the run cannot wait until the node's partitions have moved, if so."""
        membership, plan = self._membership, record.plan
        if mishap.tries:
            self._deaths[mishap.generation] = mishap
        if mishap.may_have_filled_disk:
            self._heavy_step = mishap.step
        is_leaving = node in plan.owners and node not in plan.crew
        is_urgent = mishap.hangs and is_leaving and node in membership.barred(record.id)
        why = mishap.why or ("tasks hang there" if mishap.hangs else "its workers keep dying")
        membership.charge(node, Symptom(why, mishap.lost_s, _TERM_S), record.id)
        # So a program that fails alike on all nodes runs up no debt on any.
        relief_s = _RELIEF * mishap.lost_s / max(1, len(plan.crew) - 1)
        membership.health.relieve_others(node, record.id, relief_s)
        return f"tasks keep hanging on {node}" if is_urgent else ""

    def on_straggler(self, node: str, message: Straggler, record: RunRecord, now: float) -> str:
        """Returns why the gang must start again, if so."""
        if not (hung := self._hung.hear(node, message.news, record, now)):
            return ""
        if not self._hung.may_restart(rank := min(hung.values()), record):
            self._acquit(record)
            return ""
        symptom = Symptom("ranks hang there", term_s=_TERM_S)
        for name in hung:
            self._barred[name] = record.reach + 1
            self._membership.charge(name, symptom, record.id)
        return f"rank {rank} seems to hang on {few(list(hung))}"

    def follow(self, record: RunRecord) -> None:
        """A step that other nodes have finished shows that its program was not to blame."""
        if record.error or not record.phase.active:
            self._acquit(record)
            self._failures.clear()
            self._deaths.clear()
            self._heavy_step = None
        if not record.phase.active:
            self._untried = self._outdated = None
        if self._killed and not (record.phase.active and self._killed[0].step > record.published):
            self._killed, self._oom_kills = None, {}
        for name in [name for name, step in self._barred.items() if step <= record.published]:
            del self._barred[name]
            self._membership.health.confirm(name, record.id, record.user)
        self._failures = {
            at: each for at, each in self._failures.items() if each.step > record.published
        }
        self._deaths = {at: e for at, e in self._deaths.items() if e.step > record.published}

    def _may_pass(self, node: str, failure: Fatal) -> bool:
        """A kill is no fault of the program, unless the kernel's lack of memory explains it."""
        count = self._membership.nodes[node].report.oom_kills
        return failure.is_kill and self._oom_kills.setdefault(node, count) == count

    def _members(self) -> set[Member]:
        return {node.member for node in self._membership.up.values()}

    def _is_alone(self) -> bool:
        return machines(node.member for node in self._membership.up.values()) < 2

    def _gang_has_tries(self, generation: int) -> bool:
        """Ranks that die together on many machines have had only one."""
        if (last := self._deaths.get(generation)) is None:
            return False
        return sum(each.step == last.step for each in self._deaths.values()) < last.tries

    def _acquit(self, record: RunRecord) -> None:
        """The program is to blame for a failure. That excuses no wrong numbers."""
        health = self._membership.health
        while self._barred:
            case = health.cases.get((self._barred.popitem()[0], record.id))
            if case and not case.is_grave:
                health.pardon(case.node, record.id)
