"""Hands on, from one job to the next, the snapshots that a later result may still ask to keep."""

import shutil
from pathlib import Path

from lockstep import durable
from lockstep.client import checkpoint
from lockstep.client.kept import Downloader
from lockstep.client.leader import Leader
from lockstep.cluster.slurm.origins import Checkpoints, step_of
from lockstep.net.checked_files import read_chunks
from lockstep.output import folder, snapshots
from lockstep.output.output import Output
from lockstep.protocol.record import Phase, RunRecord
from lockstep.protocol.result import asks_to_keep
from lockstep.words import few


def hand_on(leader: Leader, record: RunRecord, checkpoints: Checkpoints) -> None:
    """For a run that has stopped, and whose results are in the folder, before its hosts go."""
    if not (count := record.spec.keep_on_request):
        return
    store = checkpoints.path / "spare"
    _deliver(store, record, checkpoints)
    if record.phase is Phase.FINISHED:
        shutil.rmtree(store, ignore_errors=True)
        return
    oldest = min(map(step_of, checkpoint.saved_in(checkpoints.path)), default=-1)
    for step, [path] in snapshots.files_of(store).items() if store.is_dir() else ():
        if step + count <= oldest:
            path.unlink()
    (store / folder.DRAFTS).mkdir(parents=True, exist_ok=True)
    downloader = Downloader(leader, record.id, store, lambda _: True)
    for step in range(max(record.spare[0], record.published + 2 - count), record.spare[1]):
        if not record.keeps(step):
            downloader.download(step, None)


def _deliver(store: Path, record: RunRecord, checkpoints: Checkpoints) -> None:
    """Those of earlier jobs' steps for which this run's results have asked."""
    out, first, count = checkpoints.out, record.first_result, record.spec.keep_on_request
    lines = ((step, folder.line_of(out, step) or b"") for step in range(first, first + count - 1))
    if (asking := next((step for step, line in lines if asks_to_keep(line)), None)) is None:
        return
    gone = []
    with Output(out) as output:
        for step in range(max(asking + 1 - count, 0), first):
            source, target = (snapshots.path_of(each, step) for each in (store, out))
            if (seal := output.seal_at(step)) is None or target.exists():
                continue
            if snapshots.is_sound(source, bytes.fromhex(seal.snapshot)):
                target.parent.mkdir(exist_ok=True)
                with source.open("rb") as file:
                    durable.replace_file(target, read_chunks(file, source.stat().st_size))
            else:
                gone.append(str(step))
    if gone:
        checkpoints.say(
            f"Result {asking} asks to keep the snapshots of steps {few(gone)}, "
            "which no earlier job has handed on."
        )
