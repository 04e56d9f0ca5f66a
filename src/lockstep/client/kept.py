"""Brings a run's snapshots into an output folder: those that it keeps, and its last one."""

from collections.abc import Callable
from pathlib import Path

from lockstep.client import gaps
from lockstep.client.copies import Fetcher, Places
from lockstep.client.leader import Leader
from lockstep.errors import LockstepError
from lockstep.output import snapshots
from lockstep.output.snapshots import Writer
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Kind, Phase, RunRecord


def has_ended(record: RunRecord) -> bool:
    """A run is not called finished at once when its last result is published."""
    has_all = record.published == record.spec.steps - 1 and not record.error
    return has_all or record.phase is Phase.FINISHED


class Downloader:
    """The caller holds the folder's lock, and closes this after use."""

    def __init__(
        self,
        leader: Leader,
        run: str,
        out: Path,
        go_on: Callable[[str], bool],
        follows: bool = False,
    ) -> None:
        """`go_on` is asked often, and told what the download waits for."""
        self._leader, self._run, self._out = leader, run, out
        self._fetcher = Fetcher(leader, go_on, run * follows)
        self.close = self._fetcher.close

    def download(self, step: int, digest: bytes | None, waits: bool = True) -> None:
        """`digest` is the snapshot's, if the step's result is there to name it.

        If it `waits` in vain, the folder notes the loss. If it does not wait, it raises.
        """
        record = self._inspect()
        known = [record]

        def locate() -> Places:
            return Places.at_homes(known.pop() if known else self._inspect(), Kind.KEPT, step)

        with snapshots.writing(self._out, step, record.spec.partitions) as writer:
            writer.loss = self._fill(writer, locate, f"kept snapshot of step {step}", waits)
            if writer.loss and not waits:
                raise LockstepError(writer.loss)
            writer.finish(digest, record.spec.name, record.spec.identity)

    def has_news_of(self, step: int, reason: str) -> bool:
        """Whether a node has a piece that the folder lacks, or all that were silent now answer."""
        record = self._inspect()
        lacking = {*range(record.spec.partitions)} - snapshots.surviving_pieces(self._out, step)
        found, is_unsure = self._fetcher.heads(Places.at_homes(record, Kind.KEPT, step), lacking)
        self._fetcher.give_up_on_silence()
        return bool(found) or (gaps.may_return(reason) and not is_unsure)

    def download_last(self, record: RunRecord) -> None:
        """Of a run that has stopped or ended. It waits for silent nodes only in the latter case.

        The nodes hold that step anyway, for a resume. So it costs the run no time and no copy.
        """
        out, finished = self._out, has_ended(record)
        last = next((each for each in record.live if each.step == record.saved), None)
        if last is None:
            if finished:
                raise LockstepError(f"the nodes no longer hold the snapshot of step {record.saved}")
            return
        finished |= snapshots.path_of(out, last.step).exists()  # It was kept, too.
        path = snapshots.path_of(out, last.step, stopped=not finished)
        if not snapshots.is_sound(path, last.digest):
            with snapshots.writing(out, last.step, record.spec.partitions, not finished) as writer:
                name = f"snapshot of step {last.step}"
                if loss := self._fill(writer, lambda: self._holders(record), name, finished):
                    raise LockstepError(loss)
                writer.finish(last.digest, record.spec.name, record.spec.identity)
        for step, earlier in snapshots.of_stops(out).items():
            if earlier != path and step <= last.step:
                earlier.unlink()

    def _fill(self, writer: Writer, locate: Callable[[], Places], name: str, waits: bool) -> str:
        known = [locate()]
        writer.plan(self._fetcher.heads(known[0], writer.lacking)[0])
        return self._fetcher.fill(
            writer,
            lambda: known.pop() if known else locate(),
            lambda: f"partition {min(writer.lacking)} of the {name}",
            waits,
        )

    def _holders(self, record: RunRecord) -> Places:
        """After a recovery, any node may have a piece."""
        step, now = record.saved, self._inspect()  # A follower's record comes without its plan.
        layout = now.plan.layout(step) if now.plan.layouts and now.saved == step else None
        members = {n.member.name: n.member for n in self._leader.survey().nodes if n.member.host}
        return Places(
            lambda partition: record.key(Kind.PIECE, step, partition),
            lambda partition: layout.holders(partition) if layout else (),
            [*members],
            members,
        )

    def _inspect(self) -> RunRecord:
        return self._leader.ask(Inspect(self._run)).record
