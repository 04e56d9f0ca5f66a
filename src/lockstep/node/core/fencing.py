"""Decides whom a node obeys: the highest epoch, and only grants that answer a fresh report."""

from lockstep.protocol.control import GRANT_VALID_S, Command, Grant
from lockstep.protocol.record import Term

_UNANSWERED_S, _UNANSWERED_S_MAX = 10.0, 160.0


class Follower:
    def __init__(self, term: Term, cores: int, first_nonce: int) -> None:
        self.term = term
        self.leader: str | None = None  # The link to the controller that holds `term`.
        self.grants_refused = 0
        self._cores = cores
        self._kept = term
        self._candidate: str | None = None
        self._nonce = first_nonce
        self._asked_at: float | None = None
        self._unanswered_s, self._patience_s = 0.0, _UNANSWERED_S

    def outranks(self, term: Term) -> bool:
        return term.epoch <= self.term.epoch and term != self.term

    def follow(self, controller: str, term: Term) -> bool:
        """Fences every earlier term at once. Returns whether this one is already on disk."""
        self.term, self._candidate = term, controller
        self.leader = self._asked_at = None
        return self.kept(self._kept)

    def kept(self, term: Term) -> bool:
        """Notes that a term is on disk. Returns whether the node has a leader because of it."""
        self._kept = term
        if term != self.term or self._candidate is None:
            return False
        self.leader, self._candidate = self._candidate, None
        return True

    def lost(self, controller: str) -> None:
        if controller == self.leader:
            self.leader = self._asked_at = None
        if controller == self._candidate:
            self._candidate = None

    def obeys(self, controller: str, command: Command) -> bool:
        return controller == self.leader and command.epoch == self.term.epoch

    def ask(self, now: float) -> int:
        """The nonce for a report. It voids the one before."""
        self._nonce += 1
        self._asked_at = now
        return self._nonce

    def is_unanswered(self, elapsed_s: float) -> bool:
        """A leader answers every report, so without grants a connection may be losing messages."""
        self._unanswered_s += elapsed_s
        if self._unanswered_s < self._patience_s:
            return False
        self._unanswered_s, self._patience_s = 0.0, min(2 * self._patience_s, _UNANSWERED_S_MAX)
        return True

    def accepts(self, controller: str, grant: Grant, now: float) -> bool:
        self._unanswered_s, self._patience_s = 0.0, _UNANSWERED_S
        counts = [count for share in grant.shares for count in share.cores]
        if (
            self.obeys(controller, grant)
            and grant.nonce == self._nonce
            and self._asked_at is not None
            and now - self._asked_at <= GRANT_VALID_S
            and min(counts, default=0) >= 0
            and sum(counts) <= self._cores
        ):
            self._asked_at = None
            return True
        self.grants_refused += 1
        return False
