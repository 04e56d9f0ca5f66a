"""Gets what a node makes onto two machines, and gets what it needs from the nodes that hold it."""

import functools
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass

from lockstep.node.core.effects import AskVault, Effect
from lockstep.node.core.replication.file_checks import FileChecks
from lockstep.node.core.replication.memory_window import MemoryWindow
from lockstep.protocol import homes
from lockstep.protocol.graph import Blob, Side
from lockstep.protocol.record import LAG_STEPS_MAX, Copy, Key, Kind, RunRecord
from lockstep.protocol.uses import Use
from lockstep.protocol.vault import Load, Read, Reply, Send, Write

Blobs = dict[str, Blob]


@dataclass(slots=True)
class _Saving:
    waiting: set[str]  # The holders that have not confirmed it.
    unsent: Blobs | None = None  # Set while a piece's second copy waits for its turn.


class Copies:
    """For one generation. `stored` and `loaded` tell the owner what has happened."""

    def __init__(
        self,
        here: str,
        record: RunRecord,
        held: dict[Key, Copy],
        lookahead: MemoryWindow,
        checks: FileChecks,
        out: list[Effect],
        stored: Callable[[Key], None],
        loaded: Callable[[Key, Blobs, float], None],
    ) -> None:
        self.record = record
        self.requests = 0  # With the vault now.
        self.bytes_moved = 0
        self._here = here
        self._held = held
        self._lookahead = lookahead
        self._checks = checks
        self._out = out
        self._stored = stored
        self._loaded = loaded
        self._saving: dict[Key, _Saving] = {}
        self._unconfirmed: Counter[tuple[Use, int]] = Counter()  # Writes and sends, by step.
        self._elsewhere: set[Key] = set()  # Handed over, and not known to be on both holders.
        self._awaited: set[Key] = set()
        self._early: list[Key] = []
        self._turns: dict[tuple[str, int], deque[Key]] = {}  # By target and partition.
        self._keeping: dict[Key, Callable[[], None]] = {}
        self._doubling: dict[Key, Callable[[], None]] = {}
        self._writing: Counter[int] = Counter()  # Written copies on their way, by step.
        self._written: dict[int, Callable[[], None]] = {}
        self._postponed: list[tuple[Key, Blobs]] = []  # For their homes, under a later record.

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

    def keep(self, step: int, partition: int, blobs: Blobs, then: Callable[[], None]) -> None:
        """Gets a piece to its homes, and `then` says so."""
        key = self.record.key(Kind.KEPT, step, partition)
        self._keeping[key] = then
        self.store(key, blobs)

    def write(self, step: int, partition: int, blobs: Blobs | None) -> None:
        """Gets what an analysis has written to its homes. None if the result has it all."""
        if blobs is not None or self.record.written.demands(step):
            self._writing[step] += 1
            self.store(self.record.key(Kind.WRITTEN, step, partition), blobs or {})

    def when_written(self, step: int, then: Callable[[], None]) -> None:
        """Calls `then` once all that `write` has been given for a step is on its homes."""
        if step in self._writing:
            self._written[step] = then
        else:
            then()

    def when_doubled(self, step: int, partition: int, then: Callable[[], None]) -> None:
        """Calls `then` once a piece that is analysed here is known to be on two machines."""
        key = self.record.key(Kind.PIECE, step, partition)
        if key in self._saving or self.record.saved < step <= self.record.reach:
            self._doubling[key] = then
        else:
            then()

    def store(self, key: Key, blobs: Blobs, is_checked: bool = False) -> None:
        record = self.record
        # Its homes would save a kept piece ahead of the lag limit.
        is_early = key.kind is Kind.KEPT and key.step > record.saved
        if is_early or (key.kind is Kind.WRITTEN and not record.sends_to_homes):
            self._postponed.append((key, blobs))
            return
        if key.kind.has_homes:
            holders = sorted(set(homes.first_holders(record, key)))
        else:
            holders = record.plan.layout(key.step).holders(key.partition)
        self._saving[key] = _Saving(set(holders))
        self._count_wait(Use.WAIT_DISK, key.step, 1)
        if is_checked:
            self._begin(key, holders, blobs)
        else:
            side = Side.SIMULATION if key.kind is Kind.PIECE else Side.ANALYSIS
            begin = functools.partial(self._begin, key, holders, blobs)
            self._checks.after_step(side, key.step, begin)

    def is_saving(self, key: Key) -> bool:
        return key in self._saving

    def saving_elsewhere(self, key: Key) -> None:
        """The piece after this one must wait for it, as for one that was made here."""
        if key.step > self.record.saved:
            self._elsewhere.add(key)

    def stored_elsewhere(self, key: Key) -> None:
        self._elsewhere.discard(key)
        self._double_if_allowed(_shifted(key, 1))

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
                self._loaded(request.copy.key, reply.blobs, now)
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
                del self._saving[key]
                if key.kind is Kind.KEPT:
                    self._keeping.pop(key)()
                elif key.kind is Kind.WRITTEN:
                    self._count_written(key.step)
                else:
                    if then := self._doubling.pop(key, None):
                        then()
                    self._stored(key)
                    self._double_if_allowed(_shifted(key, 1))

    def update(self, record: RunRecord) -> None:
        self.record = record
        for key in [key for key in self._doubling if key.step <= record.saved]:
            self._doubling.pop(key)()
        self._elsewhere = {key for key in self._elsewhere if key.step > record.saved}
        self._awaited = {key for key in self._awaited if not record.is_obsolete(key)}
        early, self._early = self._early, []
        for key in early:
            self.load(key)
        for key in sorted(self._saving):
            self._double_if_allowed(key)
        postponed, self._postponed = self._postponed, []
        for key, blobs in postponed:
            self.store(key, blobs)

    def _count_written(self, step: int) -> None:
        self._writing[step] -= 1
        if not self._writing[step]:
            del self._writing[step]
            if then := self._written.pop(step, None):
                then()

    def _begin(self, key: Key, holders: list[str], blobs: Blobs) -> None:
        # Whoever made a piece, its first copy goes to the first holder. Recoveries rely on that.
        in_turn = key.kind is Kind.PIECE and len(holders) > 1
        self._saving[key].unsent = blobs if in_turn else None
        for node in holders[:1] if in_turn else holders:
            self._put(key, node, blobs)
        self._count_wait(Use.WAIT_DISK, key.step, -1)
        self._double_if_allowed(key)

    def _double_if_allowed(self, key: Key) -> None:
        saving, before = self._saving.get(key), _shifted(key, -1)
        if saving is None or saving.unsent is None or not self.record.may_copy(key.step):
            return
        # In step order, or a step could be saved while the one before it is lost.
        if before not in self._saving and before not in self._elsewhere:
            blobs, saving.unsent = saving.unsent, None
            self._put(key, self.record.plan.layout(key.step).holders(key.partition)[1], blobs)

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
