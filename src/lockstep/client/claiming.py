"""Gives an output folder to a run, and says in it what that run is."""

import functools
import zipfile
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from lockstep import durable
from lockstep.bundle.manifest import Manifest
from lockstep.client import feed, stores
from lockstep.client.leader import Leader
from lockstep.client.packing import Packed
from lockstep.errors import LockstepError
from lockstep.net.vault_client import Unavailable
from lockstep.output import (
    folder,
    histories,
    ownership,
    program_files,
    versions,
)
from lockstep.output.folder import LocalShape, Provenance
from lockstep.output.output import Output
from lockstep.protocol.client import Inspect, RunStatus
from lockstep.protocol.record import RunRecord
from lockstep.words import span


def hash_of_result(leader: Leader, status: RunStatus, step: int) -> bytes:
    """The next result names it, even if it is that of the run's checkpoint."""
    if step == status.record.published:
        return status.record.chain
    return feed.result_at(leader, status, step + 1)[0].previous


def _first_result(leader: Leader, run: str) -> int:
    with suppress(LockstepError):  # It was deleted, or is another cluster's.
        return leader.ask(Inspect(run)).record.first_result
    return 0


def claim(
    leader: Leader,
    output: Output,
    record: RunRecord,
    *,
    first_step: int | None = None,
    local: LocalShape | None = None,
    packed: Packed | None = None,
) -> None:
    """`first_step` is for a folder without lines. `packed` spares a download of the program."""
    download, bundle = _downloader(leader, record), record.spec.bundle
    output.claim(made := _describe(output, record, first_step, local, packed, download))
    manifest = made.versions[-1].manifest
    if manifest and _has_sources(manifest) and program_files.is_due(output.path, bundle.hex()):
        source = packed if packed and packed.digest == bundle else download()
        if source and source.digest == bundle:  # Or else the run has just been given another.
            program_files.write(output.path, bundle.hex(), _sources_in(source), made.versions)


def describe(leader: Leader, output: Output, record: RunRecord, packed: Packed) -> Provenance:
    """What the folder's record becomes once it takes results of this run."""
    return _describe(output, record, None, None, packed, _downloader(leader, record))


def _downloader(leader: Leader, record: RunRecord) -> Callable[[], Packed | None]:
    @functools.cache
    def download() -> Packed | None:
        with suppress(Unavailable):  # A later fetch tries again.
            return stores.download_bundle(leader, record.id)
        return None

    return download


def _has_sources(manifest: Manifest) -> bool:
    """A program that was an object in a script has only a pickle."""
    sizes = {name: each.bytes for name, each in manifest.inputs.items() if not each.prepared}
    is_pickle = manifest.entry.endswith(".pickle")
    return not is_pickle or bool(manifest.modules or program_files.small(sizes))


def _sources_in(packed: Packed) -> dict[str, bytes]:
    entry, inputs = packed.manifest.entry, packed.manifest.inputs.values()
    with zipfile.ZipFile(packed.file) as archive:
        code = [name for name in archive.namelist() if name.endswith(".py")]
        others = program_files.small({e.path: e.bytes for e in inputs if not e.prepared})
        names = {*code, *others, *[entry] * packed.from_file}
        return program_files.placed({name: archive.read(name) for name in sorted(names)}, entry)


def _describe(
    output: Output,
    record: RunRecord,
    first_step: int | None,
    local: LocalShape | None,
    packed: Packed | None,
    download: Callable[[], Packed | None],
) -> Provenance:
    def manifest_of(bundle: str) -> Manifest | None:
        if packed and bundle in packed.manifests:
            return packed.manifests[bundle]
        is_listed = bundle in (spec.bundle.hex(), *(each.bundle.hex() for each in record.programs))
        found = download() if is_listed else None
        return found.manifests.get(bundle) if found else None

    before, spec = output.provenance, record.spec
    next_step = output.next_step if first_step is None else first_step
    if first_step is None:
        first_step = before.first_step if before else 0
    written = before.versions if before else ()
    if before and before.run != record.id:
        written = tuple(each for each in written if output.last and each.from_step < next_step)
    return Provenance(
        run=record.id,
        name=spec.name,
        first_step=first_step,
        partitions=spec.partitions,
        steps=spec.steps,
        identity=spec.identity,
        versions=versions.updated(written, next_step, record, manifest_of),
        computed_by=versions.releases(before.computed_by if before else (), next_step, record),
        local=local,
        steering=spec.steering,
    )


def require_unowned(out: Path) -> None:
    """Before another run gets a folder: only that leads a sweep or a job to its saved steps."""
    if ownership.is_member(out):
        raise LockstepError(f"{out} belongs to a sweep: choose another output folder")
    if Path(f"{out.absolute()}.jobs").is_dir():  # A job itself comes by a link elsewhere.
        raise LockstepError(f"{out} belongs to a batch job: choose another output folder")


def adopt(leader: Leader, output: Output, status: RunStatus, start: int | None = None) -> None:
    """Gives the folder to a run on a shared cluster, unless that would mix or skip results."""
    hash_at = functools.partial(hash_of_result, leader, status)
    before, record = output.provenance, status.record
    if before and before.local:
        raise LockstepError(f"{output.path} belongs to `lockstep run`: choose another folder")
    if before and before.run == record.id:
        histories.reconcile(output, record, hash_at)
    elif before and output.last is None:
        require_unowned(output.path)
    if before is None or output.last is None:
        if start is None:
            same = before and before.run == record.id
            start = before.first_step if before and same else record.first_result
            if start < record.first_result:
                raise LockstepError(
                    f"{output.path} begins at step {start}, but run {record.id} at "
                    f"{record.first_result}: fetch the run before it first"
                )
        note_access(leader, output)
        return claim(leader, output, record, first_step=start)
    is_cut = before.run != record.id and output.next_step < _first_result(leader, before.run)
    histories.require_same(output, record, hash_at, is_cut)
    if start is not None and not before.first_step <= start <= output.next_step:
        raise LockstepError(
            f"{output.path} holds {span(range(before.first_step, output.next_step))}: "
            f"choose a new one to start from step {start}"
        )
    if output.next_step < record.first_result:
        earlier = "the run before it" if before.run == record.id else f"run {before.run}"
        raise LockstepError(
            f"{output.path} ends at step {output.last.step}, but run {record.id} begins at "
            f"{record.first_result}: fetch the rest of {earlier} first, or use the folder "
            "of results that was made with the checkpoint"
        )
    note_access(leader, output)
    return claim(leader, output, record)


def note_access(leader: Leader, output: Output) -> None:
    """By that file, `status` and `verify` find the cluster of the folder's run."""
    output.require_in_place()
    path = bytes(leader.access.credential.path.resolve())
    durable.replace_file(output.path / folder.ACCESS_PATH, path)
