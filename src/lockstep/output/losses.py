"""What a folder went past, because no node could give it: results, their files, or snapshots."""

from pathlib import Path

from lockstep import durable
from lockstep.output import folder, pending, snapshots


def of_files(out: Path) -> dict[int, str]:
    """By step, why some file that its line names is not there."""
    notes = (path for path in (out / folder.LOST).glob("*") if path.name.isdecimal())
    return dict(sorted((int(path.name), path.read_text().strip()) for path in notes))


def note_files(out: Path, step: int, reason: str) -> None:
    """Without a reason, the step has all its files."""
    note = out / folder.LOST / str(step)
    if reason:
        note.parent.mkdir(exist_ok=True)
        durable.sync(note.parent.parent)
        durable.replace_file(note, f"{reason}\n".encode())
    elif note.exists():
        note.unlink()
        durable.sync(note.parent)


def by_step(out: Path) -> dict[int, str]:
    """Why a step's files or its kept snapshot are incomplete."""
    due = {step: pending.reason(step) for step in pending.steps(out)}
    return dict(sorted((due | of_files(out) | snapshots.losses(out)).items()))
