"""Elects one leader through the ledger, with leases timed on each controller's own clock.

A leader counts its lease from when it *sent* a renewal, and stops granting G before the end.
A standby counts from when it first *saw* that renewal, and waits for all of it and a margin.
So no grant can land once a successor may exist. An empty ledger, or a backup, may have taken the
place of one whose leader still has its lease, so that lease is waited out as well.
"""

import functools
import itertools
import math
import zlib
from collections import deque
from collections.abc import Callable

import msgspec
from msgspec import Struct

from lockstep.controller.core.effects import Effect, Note, Read, Swap
from lockstep.protocol.control import GRANT_VALID_S
from lockstep.protocol.record import Term

LEASE_S = 2.0
MARGIN_S = 0.2
RENEW_EVERY_S = 0.4
POLL_EVERY_S = 0.2
TURN_MAX_S = 6.0
"""A leader whose loop has not turned for so long is stuck, and lets its lease run out."""
EPOCH_LEAP = 1000
"""After the loss of a ledger: beyond any epoch that only a silent node has seen."""

LEAD_PREFIX = "lead/"
TERM_KEY, LEASE_KEY, _REACH_PREFIX = "lead/term", "lead/lease", "lead/reach/"
VACANT_KEY = "lead/vacant"
"""Set by one who knows that no controller is alive. The next election removes it."""
_REACH_NOISE = 32  # One node in so many may just be late, and is not worth a failover.
_OUTREACHED_FOR_S = 1.5
_OUSTED_MEMORY_S = 60.0
_PATIENCE_MAX = 4
_GAP_S = MARGIN_S + 0.05  # Between two ticks.


class _Beat(Struct, frozen=True):
    """A leader's lease, or a standby's claim to reach more nodes."""

    holder: str
    count: int
    reach: int
    released: bool = False


_encode = msgspec.msgpack.encode


def first_generation(term: Term) -> int:
    """Above those of every earlier epoch, even if the ledger has forgotten them.

    A restored ledger can repeat an epoch. Its holder is random, so its generations still differ.
    """
    return term.epoch * 10**9 + zlib.crc32(term.holder.encode()) % 10**5 * 10**3


class Election:
    def __init__(self, name: str, token: Callable[[], str], out: list[Effect]) -> None:
        self.term: Term | None = None  # Set while this controller leads.
        self.reach = 0  # How many nodes it hears. Its owner keeps this current.
        self.defers = False  # It takes over only if no other standby does.
        self._name = name
        self._token = token
        self._out = out
        self._me = token()
        self._counts = itertools.count(1)  # So that a standby sees every renewal as new.
        self._grants_until = 0.0
        self._held: Term | None = None  # Its term in the ledger, even if a node has outranked it.
        self._leap: tuple[int, float] | None = None  # To which epoch, and when.
        self._rivals_until = 0.0  # A leader that the ledger has forgotten may grant until then.
        self._handed_over: bytes | None = None  # A lease that it has seen its holder release.
        self._renew_at = self._poll_at = self._abstain_until = self._awake_at = self._read_at = 0.0
        self._reading = self._swapping = False
        self._seen: dict[str, tuple[bytes | None, float]] = {}  # With when each last changed.
        self._outreached_at: float | None = None
        self._reach_before = 0
        self._ousted_at: deque[float] = deque(maxlen=_PATIENCE_MAX)

    def may_grant(self, now: float) -> bool:
        return self.term is not None and now < self._grants_until

    def may_be_replaced(self, now: float) -> bool:
        """Its lease has run out, and only the ledger can say whether it still leads."""
        return now >= self._grants_until + GRANT_VALID_S

    def renewal(self, now: float) -> Swap | None:
        """If one is due. This is the only call that another thread may make."""
        term = self._held
        if term is None or not self._renew_at <= now < self._awake_at + TURN_MAX_S:
            return None
        self._renew_at = now + RENEW_EVERY_S
        then = functools.partial(self._on_renewed, term, now)
        return Swap({TERM_KEY: _encode(term)}, {LEASE_KEY: self._beat()}, then)

    def tick(self, now: float) -> None:
        self._mind_gaps(now)
        if self._held and self._leap and not self._swapping:
            epoch, at = self._leap
            if now >= max(at, self._rivals_until):
                raised = Term(self._held.ledger, epoch, self._token(), rebuilt_in=epoch)
                self._campaign({TERM_KEY: _encode(self._held)}, raised, now)
        if now >= self._poll_at and not self._reading:
            self._reading = True
            self._poll_at = now + (POLL_EVERY_S if self.term is None else 2 * POLL_EVERY_S)
            self._out.append(Read(LEAD_PREFIX, self._on_read))

    def outranked(self, theirs: Term, now: float) -> None:
        """A node knows a later term. If the ledger does not, the ledger has lost it.

        It then stops leading, and goes on in a higher epoch once no earlier grant can land.
        """
        if self.term is not None and theirs.epoch >= self.term.epoch:
            self.term = None
            self._leap = (theirs.epoch + EPOCH_LEAP, now + GRANT_VALID_S + MARGIN_S)

    def deposed(self, term: Term) -> None:
        if term == self._held:
            self._out.append(Note(f"{self._name} no longer leads epoch {term.epoch}"))
            self.term = self._held = self._leap = None
            self._ousted_at.append(self._awake_at)

    def resign(self, now: float) -> None:
        if (term := self._held) is not None:
            self.deposed(term)
            self._ousted_at.pop()
            self._abstain_until = now + LEASE_S
            put: dict[str, bytes | None] = {LEASE_KEY: self._beat(released=True)}
            self._out.append(Swap({TERM_KEY: _encode(term)}, put, _ignore))

    def _mind_gaps(self, now: float) -> None:
        """Time that this process did not see pass may be a jump of its clock, so it is no wait.

        The margin counts all the same, or on crowded CPUs no standby would ever take over.
        """
        gap_s, self._awake_at = now - self._awake_at, now
        if gap_s > _GAP_S:
            lost_s = gap_s - MARGIN_S
            self._seen = {key: (value, at + lost_s) for key, (value, at) in self._seen.items()}

    def _beat(self, released: bool = False) -> bytes:
        return _encode(_Beat(self._me, next(self._counts), self.reach, released))

    def _on_renewed(self, term: Term, sent_at: float, applied: bool | None, now: float) -> None:
        if applied and term == self._held:
            if self.may_be_replaced(sent_at):  # It may have been, and this ledger be a backup.
                self._rivals_until = now + LEASE_S + MARGIN_S
            self._grants_until = max(self._grants_until, sent_at + LEASE_S - GRANT_VALID_S)
        elif applied is False:
            self.deposed(term)

    def _on_read(self, keys: dict[str, bytes] | None, now: float) -> None:
        self._reading = False
        self._mind_gaps(now)
        if keys is None:
            return
        if now - self._read_at > LEASE_S:
            # The lease may have been renewed meanwhile, and then put back from a backup.
            self._seen.pop(LEASE_KEY, None)
        self._read_at = now
        self._note_release(self._seen.get(LEASE_KEY, (None,))[0], keys.get(LEASE_KEY))
        for key in {TERM_KEY, LEASE_KEY, *keys}:
            if key not in self._seen or self._seen[key][0] != keys.get(key):
                self._seen[key] = (keys.get(key), now)
        if self.term is not None:
            self._yield_if_outreached(keys, now)
        elif not (self._swapping or self._held):
            self._stand_by(keys, now)

    def _note_release(self, before: bytes | None, lease: bytes | None) -> None:
        """One that it merely finds released may come from a backup."""
        if before and lease and before != lease:
            old, new = (msgspec.msgpack.decode(each, type=_Beat) for each in (before, lease))
            follows = new.holder == old.holder and new.count > old.count
            self._handed_over = lease if new.released and follows else None

    def _stand_by(self, keys: dict[str, bytes], now: float) -> None:
        expect = {key: keys.get(key) for key in (TERM_KEY, LEASE_KEY)}
        waited_s = math.inf if VACANT_KEY in keys else now - self._seen[LEASE_KEY][1]
        if TERM_KEY not in keys:
            if waited_s >= LEASE_S + MARGIN_S:
                self._campaign(expect, Term(self._token(), 1, self._token()), now)
            return
        term = msgspec.msgpack.decode(keys[TERM_KEY], type=Term)
        lease = msgspec.msgpack.decode(keys[LEASE_KEY], type=_Beat)
        # One that was ousted alive, again and again, knows that a late leader need not be dead.
        patience = max(1, sum(now - at < _OUSTED_MEMORY_S for at in self._ousted_at))
        released = keys[LEASE_KEY] == self._handed_over
        wait_s = GRANT_VALID_S if released else patience * (LEASE_S + MARGIN_S)
        wait_s += self.defers * _PATIENCE_MAX * (LEASE_S + MARGIN_S)
        if waited_s >= wait_s and now >= self._abstain_until:
            following = Term(term.ledger, term.epoch + 1, self._token(), term.rebuilt_in)
            self._campaign(expect, following, now)
        elif self.reach > lease.reach:
            self._out.append(Swap({}, {_REACH_PREFIX + self._name: self._beat()}, _ignore))

    def _yield_if_outreached(self, keys: dict[str, bytes], now: float) -> None:
        claims = [
            msgspec.msgpack.decode(value, type=_Beat).reach
            for key, value in keys.items()
            if key.startswith(_REACH_PREFIX) and now - self._seen[key][1] < 3 * POLL_EVERY_S
        ]
        # While nodes join, the leader has more to do for each, and so trails an idle standby.
        gaining, self._reach_before = self.reach > self._reach_before, self.reach
        if gaining or max(claims, default=0) <= self.reach + self.reach // _REACH_NOISE:
            self._outreached_at = None
        elif self._outreached_at is None:
            self._outreached_at = now
        elif now - self._outreached_at >= _OUTREACHED_FOR_S:
            self._out.append(Note(f"a standby reaches {max(claims)} nodes, and we {self.reach}"))
            self.resign(now)

    def _campaign(self, expect: dict[str, bytes | None], term: Term, sent_at: float) -> None:
        def then(applied: bool | None, now: float) -> None:
            # If the outcome is unknown and it landed, that term just runs out unused.
            self._swapping = False
            if applied:
                self.term = self._held = term
                self._leap = self._outreached_at = None
                self._grants_until = sent_at + LEASE_S - GRANT_VALID_S
                self._out.append(Note(f"{self._name} leads epoch {term.epoch}"))

        self._swapping = True
        put = {TERM_KEY: _encode(term), LEASE_KEY: self._beat(), VACANT_KEY: None}
        self._out.append(Swap(expect, put, then))


def _ignore(applied: bool | None, now: float) -> None:
    pass
