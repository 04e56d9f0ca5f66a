"""Input files that are converted once, where a run is submitted, and travel in that form."""

import os
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from lockstep.bundle import loading
from lockstep.bundle.manifest import Input, Preparation, digest_of
from lockstep.errors import ProgramError
from lockstep.scratch import OpenFile


class Prepared(NamedTuple):
    summary: Any
    """What `prepare` returned, after a trip through JSON."""
    file: "os.PathLike[str] | None"
    """What it wrote. None once the run has published a step, because only `start` may read it."""


def prepared_input(
    path: str | os.PathLike[str],
    prepare: Callable[..., Any],
    *,
    may_change: bool = False,
    **options: Any,
) -> Prepared:
    """Like `input_file`, for an initial state that is costly to read.

    `prepare(source, target, **options)` writes a file that travels in place of the source, and
    returns a small summary. Nodes and resumes get that summary without a call, so a run that has
    published a step no longer needs the file. One that `may_change` is then prepared again.
    """
    name, origin, options = os.fspath(path), loading.origin, _through_json(options)
    if not loading.under_way or name in origin.prepared:
        raise ProgramError(f"call prepared_input({name!r}) once, while the program's file loads")
    if origin.has_travelled and name not in origin.inputs:
        name = _submitted_name(name, options)
    known = origin.earlier.inputs.get(name) if origin.earlier else None
    copy = origin.inputs.get(name)
    if known and known.prepared and known.prepared.options == options:
        source = origin.folder / loading.expanded(name)
        if copy or not source.exists() or digest_of(source) == known.xxh3_128:
            origin.prepared[name] = known, None
            return Prepared(known.prepared.summary, copy if copy and copy.exists() else None)

    source = copy or loading.find(origin.folder, name)
    with ThreadPoolExecutor(1) as thread:
        digest = thread.submit(digest_of, source)
        summary, scratch = _prepare(prepare, source, options)
    inside, size = f"prepared/{len(origin.prepared)}", source.stat().st_size
    described = Input(
        inside, size, digest.result(), may_change, prepared=Preparation(options, summary)
    )
    origin.prepared[name] = described, scratch
    return Prepared(summary, scratch)


def _submitted_name(name: str, options: Any) -> str:
    """A path that is made from `__file__` begins otherwise on a node. Calls keep their order."""
    origin = loading.origin
    for other, known in origin.earlier.inputs.items() if origin.earlier else ():
        is_alike = Path(other).is_absolute() and Path(other).name == Path(name).name
        is_due = known.prepared and known.prepared.options == options
        if is_alike and is_due and other not in origin.prepared:
            return other
    return name


def _prepare(prepare: Callable[..., Any], source: Path, options: Any) -> tuple[Any, OpenFile]:
    """Writers such as `np.save` add a suffix to the target, and others rename a file onto it."""
    scratch = OpenFile()
    with tempfile.TemporaryDirectory() as folder:
        target = Path(folder, "prepared")
        target.symlink_to(scratch)  # What goes through it is not left behind by a crash.
        summary = _through_json(prepare(source, target, **options))
        written = [each for each in Path(folder).iterdir() if not each.is_symlink()]
        if not written:
            return summary, scratch
        if len(written) > 1 or Path(scratch).stat().st_size or not written[0].is_file():
            raise ProgramError(f"{source.name} must be prepared as one file, not as several")
        return summary, OpenFile(written[0])


def _through_json(value: Any) -> Any:
    return msgspec.json.decode(msgspec.json.encode(value))
