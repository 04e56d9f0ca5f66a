"""Gets what a node makes onto two machines, and gets what it needs from the nodes that hold it."""

import functools
from collections import Counter, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Protocol

from lockstep.node.core.effects import AskVault, Effect
from lockstep.node.core.replication.file_checks import FileChecks
from lockstep.node.core.replication.life import NEXT, Event, State
from lockstep.node.core.replication.memory_window import MemoryWindow
from lockstep.protocol import homes
from lockstep.protocol.graph import Blob, Side
from lockstep.protocol.record import LAG_STEPS_MAX, Copy, Key, Kind, RunRecord
from lockstep.protocol.uses import Use
from lockstep.protocol.vault import Load, Read, Reply, Send, Write

Blobs = dict[str, Blob]


class Owner(Protocol):
    """Is told what has happened."""

    def on_stored(self, key: Key, blobs: Blobs) -> None:
        """All holders have confirmed a copy that was made here."""

    def on_loaded(self, key: Key, blobs: Blobs, now: float) -> None: ...


@dataclass(slots=True)
class _Saving:
    blobs: Blobs
    is_checked: bool  # From the start.
    state: State = State.EARLY
    holders: Sequence[str] = ()
    waiting: set[str] = field(default_factory=set)  # The holders that have not confirmed it.


class Copies:
    """For one generation."""

    def __init__(
        self,
        here: str,
        record: RunRecord,
        held: dict[Key, Copy],
        lookahead: MemoryWindow,
        checks: FileChecks,
        out: list[Effect],
        owner: Owner,
    ) -> None:
        self.record = record
        self.requests = 0  # With the vault now.
        self.bytes_moved = 0
        self._here = here
        self._held = held
        self._lookahead = lookahead
        self._checks = checks
        self._out = out
        self._owner = owner
        self._saving: dict[Key, _Saving] = {}
        self._unconfirmed: Counter[tuple[Use, int]] = Counter()  # Writes and sends, by step.
        self._elsewhere: set[Key] = set()  # Handed over, and not known to be on both holders.
        self._awaited: set[Key] = set()
        self._early: list[Key] = []
        self._turns: dict[tuple[str, int], deque[Key]] = {}  # By target and partition.
        self._keeping: dict[Key, None] = {}  # Kept pieces on their way, the oldest first.
        self._writing: Counter[int] = Counter()  # Written copies on their way, by step.

    @property
    def busy(self) -> bool:
        """The vault is at work, or a copy that exists elsewhere is on its way here."""
        exists = {Kind.PIECE: self.record.reach, Kind.CARRY: self.record.published}
        is_coming = any(key.step <= exists[key.kind] for key in self._awaited)
        return self.requests > 0 or is_coming or self.await_homes

    @property
    def await_homes(self) -> bool:
        """A run that has never written does not depend on its homes, if it has any."""
        return bool(self._writing) and not self.record.sends_to_homes

    @property
    def keeping(self) -> bool:
        """The analysis of the next result waits until its pieces are on their homes."""
        first = next(iter(self._keeping), None)
        return first is not None and first.step <= self.record.published + 1

    def delay(self, step: int) -> Use | None:
        """Which of this node's copies a step waits for."""
        if any(self._checks.is_held(side, step) for side in Side):
            return None
        waits = (use for use in (Use.WAIT_DISK, Use.WAIT_COPY) if self._unconfirmed[use, step] > 0)
        return next(waits, None)

    def write(self, step: int, partition: int, blobs: Blobs | None) -> None:
        """Gets what an analysis has written to its homes. None if the result has it all."""
        if blobs is not None or self.record.written.demands(step):
            self.store(self.record.key(Kind.WRITTEN, step, partition), blobs or {})

    def is_written(self, step: int) -> bool:
        """Whether all that `write` has been given for a step is on its homes."""
        return step not in self._writing

    def is_doubled(self, key: Key) -> bool:
        """Whether a piece that is analysed here is known to be on two machines."""
        return not (key in self._saving or self.record.saved < key.step <= self.record.reach)

    def store(self, key: Key, blobs: Blobs, is_checked: bool = False) -> None:
        self._saving[key] = _Saving(blobs, is_checked)
        if key.kind is Kind.KEPT:
            self._keeping[key] = None
        elif key.kind is Kind.WRITTEN:
            self._writing[key.step] += 1
        self._advance(key)

    def is_saving(self, key: Key) -> bool:
        return key in self._saving

    def saving_elsewhere(self, key: Key) -> None:
        """The piece after this one must wait for it, as for one that was made here."""
        if key.step > self.record.saved:
            self._elsewhere.add(key)

    def stored_elsewhere(self, key: Key) -> None:
        self._elsewhere.discard(key)
        self._advance(_shifted(key, 1))

    def load(self, key: Key) -> None:
        """Reads a copy into memory, now or when it arrives."""
        if key.kind is Kind.PIECE and key in self._held:
            self._lookahead.on_piece(key.step, key.partition, self._held[key].nbytes)
        if key.step > self.record.published + LAG_STEPS_MAX + 1:
            self._early.append(key)  # A lost ledger had given the credit for its step.
        elif key.kind is Kind.PIECE and not self._lookahead.admit(key.step):
            self._early.append(key)
        elif key in self._held:
            self._ask(Load(self._held[key], generation=self.record.generation))
        else:
            self._awaited.add(key)

    def holds(self, key: Key) -> bool:
        return key in self._held

    def arrived(self, copy: Copy) -> None:
        if copy.key in self._awaited:
            self._awaited.remove(copy.key)
            self.bytes_moved += copy.nbytes
            self.load(copy.key)

    def want(self, node: str, key: Key) -> None:
        record = self.record
        if key not in self._held or node not in record.plan.member:
            return
        if key.kind is Kind.PIECE and record.saved < key.step <= record.reach:
            # This copy saves an adopted step, so it keeps to step order as well.
            turns = self._turns.setdefault((node, key.partition), deque())
            turns.append(key)
            if len(turns) > 1:
                return
        self._send(key, node, None)

    def answered(self, request: Write | Send | Load, reply: Reply, now: float) -> None:
        """Takes a success, or a failure over a copy that has since become obsolete."""
        self.requests -= 1
        self._count(request, -1)
        if isinstance(request, Load):
            if isinstance(reply, Read):
                self._owner.on_loaded(request.copy.key, reply.blobs, now)
        elif isinstance(request, Send) and request.blobs is None:
            turns = self._turns.get((request.target.name, request.key.partition))
            if turns and turns[0] == request.key:
                turns.popleft()
                if turns:
                    self._send(turns[0], request.target.name, None)
        elif request.blobs is not None:
            key, saving = request.key, self._saving[request.key]
            saving.waiting.remove(self._here if isinstance(request, Write) else request.target.name)
            if not saving.waiting:
                self._on(key, Event.CONFIRMED)

    def update(self, record: RunRecord) -> None:
        self.record = record
        self._elsewhere = {key for key in self._elsewhere if key.step > record.saved}
        self._awaited = {key for key in self._awaited if not record.is_obsolete(key)}
        early, self._early = self._early, []
        for key in early:
            self.load(key)
        postponed = [key for key, each in self._saving.items() if each.state is State.EARLY]
        in_line = (key for key, each in self._saving.items() if each.state is State.IN_LINE)
        for key in (*sorted(in_line), *postponed):
            self._advance(key)

    def _advance(self, key: Key) -> None:
        """For the two events that depend on the record, or on other copies."""
        saving = self._saving.get(key)
        if saving and saving.state is State.EARLY and self._is_allowed(key):
            self._on(key, Event.ALLOWED)
        elif saving and saving.state is State.IN_LINE and self._has_turn(key, saving):
            self._on(key, Event.ITS_TURN)

    def _is_allowed(self, key: Key) -> bool:
        if key.kind is Kind.KEPT:  # Its homes would save its step ahead of the lag limit.
            return key.step <= self.record.saved
        return key.kind is not Kind.WRITTEN or self.record.sends_to_homes

    def _has_turn(self, key: Key, saving: _Saving) -> bool:
        if key.kind is not Kind.PIECE or len(saving.holders) == 1:
            return True
        # In step order, or a step could be saved while the one before it is lost.
        before = _shifted(key, -1)
        is_next = before not in self._saving and before not in self._elsewhere
        return is_next and self.record.may_copy(key.step)

    def _on(self, key: Key, event: Event) -> None:
        saving = self._saving[key]
        saving.state = NEXT[saving.state, event]
        match saving.state:
            case State.UNCHECKED:
                saving.holders = self._holders_of(key)
                saving.waiting = {*saving.holders}
                self._count_wait(Use.WAIT_DISK, key.step, 1)
                if saving.is_checked:
                    self._on(key, Event.CHECKED)
                else:
                    side = Side.SIMULATION if key.kind is Kind.PIECE else Side.ANALYSIS
                    checked = functools.partial(self._on, key, Event.CHECKED)
                    self._checks.after_step(side, key.step, checked)
            case State.IN_LINE:
                # Whoever made a piece, its first holder gets it first. Recoveries rely on that.
                self._put(key, saving.holders[0], saving.blobs)
                self._count_wait(Use.WAIT_DISK, key.step, -1)
                self._advance(key)
            case State.DOUBLING:
                for node in saving.holders[1:]:
                    self._put(key, node, saving.blobs)
            case State.STORED:
                del self._saving[key]
                self._keeping.pop(key, None)
                if key.kind is Kind.WRITTEN:
                    self._writing -= Counter([key.step])
                self._owner.on_stored(key, saving.blobs)
                if key.kind is Kind.PIECE:
                    self._advance(_shifted(key, 1))

    def _holders_of(self, key: Key) -> Sequence[str]:
        if key.kind.has_homes:
            return sorted(set(homes.first_holders(self.record, key)))
        return self.record.plan.layout(key.step).holders(key.partition)

    def _put(self, key: Key, node: str, blobs: Blobs) -> None:
        if node == self._here:
            self._ask(Write(key, blobs))
        else:
            self._send(key, node, blobs)

    def _send(self, key: Key, node: str, blobs: Blobs | None) -> None:
        self._ask(Send(key, self.record.generation, self.record.plan.member[node], blobs))

    def _ask(self, request: Write | Send | Load) -> None:
        self.requests += 1
        self._count(request, 1)
        self._out.append(AskVault(request))

    def _count(self, request: Write | Send | Load, change: int) -> None:
        if not isinstance(request, Load):
            use = Use.WAIT_DISK if isinstance(request, Write) else Use.WAIT_COPY
            self._count_wait(use, request.key.step, change)

    def _count_wait(self, use: Use, step: int, change: int) -> None:
        self._unconfirmed[use, step] += change
        if not self._unconfirmed[use, step]:
            del self._unconfirmed[use, step]


def _shifted(key: Key, steps: int) -> Key:
    return Key(key.run, key.step + steps, key.kind, key.partition, key.generation)
