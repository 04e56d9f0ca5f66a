"""Checks changes of a run's analysis with its program, before the run is given them."""

import contextlib
import json
import logging
import os
import re
import sys
import tempfile
import zipfile
from collections.abc import Iterable, Iterator, Mapping
from importlib.util import decode_source
from pathlib import Path
from typing import Any

from msgspec import structs
from xxhash import xxh3_128_hexdigest

from lockstep.client import seeded
from lockstep.client.leader import Leader
from lockstep.client.packing import Packed
from lockstep.errors import LockstepError
from lockstep.output import steering as steering_file
from lockstep.protocol.client import Cancel, Inspect, Steer
from lockstep.protocol.record import RunRecord
from lockstep.protocol.result import Result
from lockstep.protocol.steering import Change, Steering, flaw, in_force, settings_of
from lockstep.words import few

SENT = "sent_files"

log = logging.getLogger(__name__)


def change_of(step: int, settings: Mapping[str, Any]) -> Change:
    if not (isinstance(settings, Mapping) and settings):
        raise LockstepError("name at least one setting to change, in a dict")
    try:
        text = json.dumps(dict(settings), separators=(",", ":"), default=_plain)
        steering_file.parse(text)
    except (TypeError, ValueError) as error:
        raise LockstepError(f"a setting cannot be recorded: {error}") from None
    return Change(step, text)


def with_files(change: Change, packed: Packed, earlier: Steering) -> Change:
    """With the text of each file here whose function it names, unless the analysis has it."""
    table, sent = json.loads(change.settings), {}
    had = settings_of(in_force(earlier, change.step)).get(SENT, {})
    named = _files_named_in(table)
    if absent := sorted(named - {*filter(os.path.isfile, named)}):
        log.warning("This folder lacks %s, so the run keeps what it has.", few(absent))
    for name in sorted(named - {*absent}):
        own, text = _own_text(packed, name), _text_here(name)
        _require_modules(name, text, packed)
        entry = {"text": text, "replaces": _digest_of(own)}
        # An analysis lets its own files change, and knows nothing of the others.
        has_other_use = own is not None and not packed.manifest.inputs[name].may_change
        if had.get(name) != entry and (name in had or text != (own or "") or has_other_use):
            sent[name] = entry
        for later in sorted({each.step for each in earlier if each.step > change.step}):
            then = settings_of(in_force((*earlier, _sending(change, sent)), later))
            if then.get(SENT, {}).get(name, entry) != entry:
                raise LockstepError(
                    f"an earlier change would bring back another {name} at step {later}. "
                    f"First steer with --from-step {later}"
                )
    if not sent:
        return change
    log.warning("The run gets %s, as found in this folder.", few([*sent]))
    return _sending(change, sent)


def require_no_other_text(
    packed: Packed, steering: Steering, first: int, repeated: Steering = ()
) -> None:
    """For a resume with a program. Refuses a file in whose place a steered text would run.

    Its user may have restored that file, or have steered from another folder. Only the changes
    that are `repeated` with the resume show that their texts are still wanted.
    """
    wanted = [entry for each in repeated for entry in _sent_in(json.loads(each.settings)).items()]
    last = packed.manifest.steps - 1
    settings = settings_of(in_force(steering, last) if first <= last else "")
    used = _files_named_in({key: each for key, each in settings.items() if key != SENT})
    for name, entry in _sent_in(settings).items():
        own, text = _own_text(packed, name), entry.get("text")
        if entry.get("replaces") != _digest_of(own) or (name, entry) in wanted:
            continue
        if own not in (None, text):
            remedy = "change it in any way, as by a comment"
        elif own is None and name in used and Path(name).is_file() and _text_here(name) != text:
            remedy = "name one of its functions in the program, or steer it again"
        else:
            continue
        raise LockstepError(
            f"the run was steered to another text of {name}, which would override this file. To "
            f"use the file, {remedy}. To keep that text, copy it from the run's steering.json "
            "into the file, or give that steering.json to `lockstep run --steering`"
        )


def _sent_in(table: Mapping[str, Any]) -> dict[str, dict[str, Any]]:
    """The program itself refuses what is malformed."""
    sent = table.get(SENT)
    return {n: e for n, e in sent.items() if isinstance(e, dict)} if isinstance(sent, dict) else {}


def _own_text(packed: Packed, name: str) -> str | None:
    if not (known := packed.manifest.inputs.get(name)):
        return None
    with zipfile.ZipFile(packed.file) as archive:
        return decode_source(archive.read(known.path))


def _text_here(name: str) -> str:
    try:
        return decode_source(Path(name).read_bytes())
    except (SyntaxError, ValueError) as error:
        raise LockstepError(f"{name} is no file of Python: {error}") from None


def _digest_of(text: str | None) -> str:
    return "" if text is None else xxh3_128_hexdigest(text.encode())


def _sending(change: Change, sent: Mapping[str, Any]) -> Change:
    table = json.loads(change.settings) | ({SENT: sent} if sent else {})
    return structs.replace(change, settings=change_of(change.step, table).settings)


def _require_modules(name: str, text: str, packed: Packed) -> None:
    """Only the file itself is sent."""
    with zipfile.ZipFile(packed.file) as archive:
        for module in re.findall(r"(?m)^[ \t]*(?:from|import)[ \t]+(\w+)", text):
            path = Path(name).with_name(f"{module}.py")
            copies = (archive.read(e) for e in archive.namelist() if Path(e).name == path.name)
            if path.is_file() and path.read_bytes() not in copies:
                raise LockstepError(
                    f"{name} imports {path}, which the run lacks or has in another version. "
                    "Move that code into the file, or resume the run with both"
                )


def _files_named_in(value: Any) -> set[str]:
    if isinstance(value, str):
        return {*re.findall(r"^(.+\.py):\w+$", value)}
    parts = [*value, *value.values()] if isinstance(value, dict) else value
    return set[str]().union(*map(_files_named_in, parts)) if isinstance(parts, list) else set()


def require_no_code(steering: Steering, whose: str) -> None:
    """A check of it would run that code here."""
    if any(SENT in json.loads(each.settings) for each in steering):
        raise LockstepError(
            f"the steering of {whose} holds functions that may be another user's. If you trust "
            "them, give `submit --from` the run's steering.json with --steering"
        )


def require_known_resets(change: Change, earlier: Steering) -> None:
    """No program can check a reset, since it only sees what is left."""
    known = {path for each in earlier for path, _ in _entries(json.loads(each.settings))}
    for path, value in _entries(json.loads(change.settings)):
        if value is None and path not in known:
            raise LockstepError(f"{'.'.join(path)} has never been steered, so it cannot be reset")


def check(packed: Packed, steering: Steering, first: int = 0) -> None:
    """Raises unless the program honours the settings of every step from `first` on.

    A child process loads it from its bundle, as the nodes do.
    """
    if problem := flaw(steering):
        raise LockstepError(problem)
    if tables := tables_from(steering, first):
        with tempfile.TemporaryDirectory(prefix="lockstep-steering-") as scratch:
            packed.unzip(Path(scratch))
            list(seeded.results(_ask_program, (Path(scratch), tables)))


def extend(leader: Leader, record: RunRecord, packed: Packed, wanted: Steering, out: Path) -> None:
    """Before a run is resumed with `packed`: gives it those of the `wanted` changes it lacks.

    The leader takes one at a time, so `continuing.decide` must have accepted all of them.
    """
    known = record.spec.steering
    require_no_other_text(packed, known, record.published + 1, wanted)
    check(packed, max(known, wanted, key=len), record.published + 1)
    for after, change in enumerate(wanted[len(known) :], len(known)):
        leader.ask(Cancel(record.id, to_change=True))
        steered = leader.ask(Steer(record.id, change, record.spec.bundle, after)).record
        if not steering_file.has_more(out, steered.spec.steering):  # It may be what `wanted` is.
            steering_file.write(out, steered.spec.steering)


def note(leader: Leader, record: RunRecord, out: Path, racing: bool = False) -> None:
    """Writes a run's steering.json, and loses nothing that the file said before."""
    steering = record.spec.steering
    if steering_file.has_more(out, steering):  # Another command may know of a later change.
        steering = leader.ask(Inspect(record.id)).record.spec.steering
        if steering_file.has_more(out, steering):
            steering_file.set_aside(out)
    steering_file.write(out, steering, racing)


def warn_of_steering(record: RunRecord) -> None:
    if settings := settings_of(in_force(record.spec.steering, record.published + 1)):
        table = json.dumps(
            {key: [*each] if key == SENT else each for key, each in settings.items()}
        )
        log.warning("The run was steered, so these settings override its program's: %s", table)


def tables_from(steering: Steering, first: int) -> list[str]:
    steps = sorted({max(each.step, first) for each in steering})
    return [*filter(None, dict.fromkeys(in_force(steering, step) for step in steps))]


def _ask_program(question: tuple[Path, list[str]]) -> Iterable[Result]:
    from lockstep.bundle import bundle  # It imports NumPy.

    folder, tables = question
    os.chdir(bundle.entry_of(folder).parent)
    with contextlib.redirect_stdout(sys.stderr):
        program = bundle.load(folder)
        with bundle.users_errors():
            program.require_steerable(tables)
    return ()


def _entries(
    table: Mapping[str, Any], outer: tuple[str, ...] = ()
) -> Iterator[tuple[tuple[str, ...], Any]]:
    """With those of the tables within it, each by its keys."""
    for key, value in table.items():
        yield (*outer, key), value
        if isinstance(value, dict):
            yield from _entries(value, (*outer, key))


def _plain(value: Any) -> Any:
    if not hasattr(value, "tolist"):
        raise TypeError(f"it holds a {type(value).__name__}")
    return value.tolist()
