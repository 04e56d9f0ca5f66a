"""Compares the steps that a node's ranks replay with the saved ones."""

from collections.abc import Sequence

from lockstep.protocol.gang import FOLDER, HIDDEN, STATE, Piece, RankReport, Trail, state_of
from lockstep.protocol.graph import digest_of

DIFFERS = (
    "replayed from the saved state, rank {} did not repeat the steps before. Its code has changed, "
    "or it depends on the machine, on timing or on something that its state lacks. Resume for one "
    "step with the code, processors and libraries that computed those steps, and without "
    "replay=True. Or accept a jump in the trajectory, with replay_may_differ"
)


class Replay:
    """Where some ranks begin, what they must repeat, and how far they have done so."""

    def __init__(self, step: int, pieces: Sequence[Piece]) -> None:
        """`pieces` are those of `step`."""
        self.states = [*map(state_of, pieces)]
        self._wanted = [Trail.of(step, piece) for piece in pieces]
        self.state_step = self._wanted[0].state_step
        self._names = [{*piece, *state_of(piece)} for piece in pieces]
        # Changed code may save further values, so the second trail is of the known names alone.
        self._trails = [(Trail(each.state_step),) * 2 for each in self._wanted]

    def expect(self, reports: Sequence[RankReport]) -> None:
        """Adds a new step to those that must be repeated."""
        pairs = zip(self._wanted, reports, strict=True)
        self._wanted = [trail.then(each.digest) for trail, each in pairs]

    def follow(self, step: int, ranks: Sequence[int], reports: Sequence[RankReport]) -> None:
        """Takes a replayed step."""
        for seat, (rank, report) in enumerate(zip(ranks, reports, strict=True)):
            known = {n: blob for n, blob in checked_in(report).items() if n in self._names[seat]}
            of_all, of_known = self._trails[seat]
            digest = digest_of(step, rank, known)
            self._trails[seat] = of_all.then(report.digest), of_known.then(digest)

    def has_repeated(self, seat: int) -> bool:
        return self._wanted[seat] in self._trails[seat]


def checked_in(report: RankReport) -> Piece:
    """The blocks that a replay must repeat."""
    return {
        name: blob
        for piece in (report.pieces or {}).values()
        for name, blob in piece.items()
        if not name.startswith(HIDDEN) and name not in report.unchecked
    }


def _is_compared(name: str) -> bool:
    return name.startswith(STATE) and not name.startswith(FOLDER)


def have_same_state(one: Piece, other: Piece) -> bool:
    first, second = (
        {name: (blob.form, blob.digest) for name, blob in piece.items() if _is_compared(name)}
        for piece in (one, other)
    )
    return first == second
