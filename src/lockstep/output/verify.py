"""Checks an output folder for repeats and damage, and lists what it lacks. It changes nothing."""

import itertools
from collections.abc import Iterator
from pathlib import Path

import msgspec
import xxhash
from msgspec import UNSET, Struct

from lockstep.errors import LockstepError
from lockstep.output import doubts, folder, lacking, snapshots
from lockstep.output.due import Due
from lockstep.output.file_errors import own_errors
from lockstep.output.folder import Seal
from lockstep.output.lacking import Cause
from lockstep.protocol import result
from lockstep.protocol.result import Extent, Result

PROBLEMS_MAX = 100
_READ_BYTES = 1 << 20


class Verdict(Struct, frozen=True):
    first_step: int  # The folder lacks the steps before it, and was made to.
    steps: int  # Lines in results.jsonl.
    steps_planned: int
    problems: list[str]  # The first hundred. Without any, the folder is sound.
    doubts: list[str] = []  # Nodes disagreed on these steps. Each is among the problems too.


@own_errors()
def verify(out: Path, due: Due | None = None) -> Verdict:
    """`due` is for a caller who knows more of the run than the folder does."""
    provenance = folder.read_provenance(out)
    if provenance is None:
        raise LockstepError(
            f"{out} is not an output folder: it needs {folder.PROVENANCE} and {folder.HIDDEN}/"
        )
    lacks = lacking.of(out, due, reads=True)
    texts = (each.text for each in lacks if each.cause is not Cause.UNMADE)
    found = itertools.chain(_flaws(out, provenance.first_step), texts)
    # What is made of damaged files may well be the sound copy.
    problems = [*itertools.islice(found, PROBLEMS_MAX)] or [e.text for e in lacks[:PROBLEMS_MAX]]
    steps = sum(1 for _ in folder.whole_lines(out / folder.RESULTS))
    in_doubt = [*map(str, doubts.read(out))]
    return Verdict(provenance.first_step, steps, provenance.steps, [*in_doubt, *problems], in_doubt)


def _flaws(out: Path, expected: int) -> Iterator[str]:
    seals, kept = _seals(out), snapshots.files_of(out)
    if (out / folder.FORKED).exists():
        yield (out / folder.FORKED).read_text()
    before: Seal | None = None
    seal: Seal | None = None
    for number, line in enumerate(folder.whole_lines(out / folder.RESULTS), 1):
        step = folder.step_of(line)
        if step is None:
            yield f"line {number} of {folder.RESULTS} is damaged"
            expected += bool(line.strip())
            continue
        if step < expected:
            yield f"line {number} has step {step} again, or out of order"
            continue
        expected = step + 1
        while (seal is None or seal.step < step) and (following := next(seals, None)):
            before, seal = seal, following
        if seal is None or seal.step != step:
            yield f"step {step} has no checksums in {folder.SEALS}"
            continue
        previous = before.hash if before and before.step == step - 1 else seal.previous
        if seal.previous != (previous if step else ""):
            yield f"step {step} does not follow from the step before it"
        yield from _damage(out, line, seal)
        for path in kept.pop(step, ()):
            yield from _snapshot_damage(path, step, seal.snapshot)
    for step, paths in sorted(kept.items()):  # A run may stop at a step that has no line yet.
        for path in paths:
            yield from _snapshot_damage(path, step, None)


def _seals(out: Path) -> Iterator[Seal]:
    for line in folder.whole_lines(out / folder.SEALS):
        try:
            seal = msgspec.json.decode(line, type=Seal)
            bytes.fromhex(seal.snapshot + " " + seal.previous)
        except ValueError:
            continue  # Its step is reported as having none.
        yield seal


def _snapshot_damage(path: Path, step: int, digest: str | None) -> Iterator[str]:
    """People delete snapshots to make room, so only those that are there are checked."""
    try:
        snapshot = snapshots.read_snapshot(path, step)
        snapshot.check()
    except (LockstepError, FileNotFoundError) as error:
        if path.exists():  # A live run replaces the snapshot of a stop.
            yield str(error)
    else:
        if digest not in (None, snapshot.digest):
            yield f"{snapshot.path} is not the snapshot that step {step} was analysed from"


def _damage(out: Path, line: bytes, seal: Seal) -> Iterator[str]:
    found = [] if folder.checksum(line) == seal.line else [f"step {seal.step}'s line was changed"]
    files, joined, has_all = dict[str, bytes](), {}, True
    for name, checksum in seal.files.items():
        if not (folder.FILE_NAME.fullmatch(name) and (out / name).is_file()):
            has_all = False  # That is among what it lacks.
            continue
        if seal.joined and name in seal.joined:
            joined[name] = parts = _parts_in(out / name, seal.joined[name])
            held = b"".join(each for each in parts if isinstance(each, bytes))
            is_whole = (out / name).stat().st_size == sum(map(len, parts))
            is_whole &= [e if isinstance(e, Extent) else len(e) for e in parts] == seal.joined[name]
        else:
            held, is_whole = files.setdefault(name, (out / name).read_bytes()), True
        if folder.checksum(held) != checksum or not is_whole:
            found.append(f"{name} is damaged")
    digests = bytes.fromhex(seal.snapshot), bytes.fromhex(seal.previous)
    whole = result.pack(
        Result(
            seal.step, *digests, line, files, seal.format, UNSET if seal.joined is UNSET else joined
        )
    )
    if has_all and not found and folder.checksum(whole) != seal.hash:
        found.append(f"step {seal.step} is not the result that was published")
    yield from found


def _parts_in(path: Path, sealed: list[int | Extent]) -> list[bytes | Extent]:
    """What a result would say of the file as it is now."""
    parts: list[bytes | Extent] = []
    with path.open("rb") as file:
        for each in sealed:
            if isinstance(each, int):
                parts.append(file.read(each))
                continue
            state = xxhash.xxh3_128()
            for at in range(0, each.nbytes, _READ_BYTES):
                state.update(file.read(min(_READ_BYTES, each.nbytes - at)))
            parts.append(msgspec.structs.replace(each, digest=state.digest()))
    return parts
