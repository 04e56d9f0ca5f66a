"""Packs a program for submission.

A file or factory is loaded in a child process. So its imports cannot clash with those of the caller
or of another program, a corrected module is read afresh, and a cluster can start meanwhile.
"""

import functools
import inspect
import os
import pickle
import shutil
import stat
import subprocess
import sys
import zipfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import msgspec
from msgspec import structs

from lockstep.bundle import relocation, variables
from lockstep.bundle.manifest import (
    ALONG_FOLDER,
    EARLIER_NAME,
    MANIFEST_NAME,
    TOPOLOGY_NAME,
    Manifest,
    meaning_of,
    read_manifest,
)
from lockstep.client import rank_count
from lockstep.client.rank_count import Offer
from lockstep.errors import LockstepError, ProgramError, require_utf8
from lockstep.net.checked_files import file_digest
from lockstep.output import doubts
from lockstep.output.file_errors import own_errors
from lockstep.protocol.doubts import Doubt
from lockstep.protocol.identity import changed_names
from lockstep.protocol.layout import Topology
from lockstep.protocol.record import RunSpec
from lockstep.scratch import OpenFile
from lockstep.words import few

if TYPE_CHECKING:
    from lockstep.bundle.factory import Factory
    from lockstep.model.program import Program

Source: TypeAlias = "Program | Callable[..., Program] | str | os.PathLike[str]"
Captured: TypeAlias = "Path | Factory | Packed"
"""A program that no longer depends on the caller's thread, or on what its script does next."""

_PARAMETERS_CHARS_MAX = 4096  # In a run's record. Its manifest always has them.
_BESIDE_THE_PROGRAM = (  # Of a manifest.
    *("python", "packages", "with_main_part", "read_by_script", "copied", "imports"),
    *("pickle", "placeless_pickle", "snapshot_bytes", "remedies", "findings"),
    *("step_core_s", "exchanges"),
)
NAMELESS = "program"
_REFUSED = 65
_FOREIGN = b"foreign"  # The zip file's comment.


@dataclass(frozen=True)
class Packed:
    name: str
    file: OpenFile  # It may be far larger than memory.
    sources: dict[str, Path] = field(default_factory=dict, compare=False)  # Of what a child packed.
    doubts: list[Doubt] = field(default_factory=list, compare=False)  # About the files it read.

    def chunks(self) -> Iterator[bytes]:
        with Path(self.file).open("rb") as file:
            yield from iter(lambda: file.read(1 << 20), b"")

    def unzip(self, folder: Path) -> None:
        with zipfile.ZipFile(self.file) as archive:
            paths = {name: Path(archive.extract(name, folder)) for name in archive.namelist()}
        for name in self._executables():
            paths[name].chmod(stat.S_IRWXU)

    def file_digests(self) -> dict[str, str]:
        """Of the user's files that were packed, each by where it came from."""
        manifest, entries = self.manifest, self._entry_digests()
        names = {inside: str(path) for inside, path in self.sources.items()}
        if self.from_file:
            names[manifest.entry] = Path(manifest.entry).name
        for name, each in manifest.inputs.items():
            if each.prepared and each.path in entries:  # Each member may convert it otherwise.
                names[each.path], entries[each.path] = name, each.xxh3_128
        return {name: entries[inside] for inside, name in names.items()}

    def code_digests(self) -> dict[str, str]:
        """Of its file or script, and its modules. Empty if a pickle may hold its code."""
        manifest, entries = self.manifest, self._entry_digests()
        has_its_module = self.name in (Path(each).stem for each in manifest.modules)
        if not (self.from_file or manifest.script or has_its_module):
            return {}
        places = {"its file": manifest.entry} if self.from_file else {}
        places |= {name: manifest.place_of(name) for name in manifest.modules}
        return {name: entries[place] for name, place in places.items()}

    def _entry_digests(self) -> dict[str, str]:
        with zipfile.ZipFile(self.file) as archive:
            entries = {each.filename: f"{each.CRC} {each.file_size}" for each in archive.infolist()}
        return entries | self.manifest.script

    def _executables(self) -> list[str]:
        with zipfile.ZipFile(self.file) as archive:
            entries = archive.infolist()
        return [each.filename for each in entries if each.external_attr >> 16 & stat.S_IXUSR]

    @functools.cached_property
    def digest(self) -> bytes:
        return file_digest(Path(self.file))

    @functools.cached_property
    def manifest(self) -> Manifest:
        with zipfile.ZipFile(self.file) as archive:
            return read_manifest(archive.read(MANIFEST_NAME))

    @property
    def topology(self) -> Topology:
        with zipfile.ZipFile(self.file) as archive:
            if TOPOLOGY_NAME not in archive.namelist():
                return Topology()
            return msgspec.json.decode(archive.read(TOPOLOGY_NAME), type=Topology)

    @property
    def from_file(self) -> bool:
        return not self.manifest.entry.endswith(".pickle")

    @functools.cached_property
    def manifests(self) -> dict[str, Manifest]:
        """By digest, its own and those of the bundles that its run had before."""
        with zipfile.ZipFile(self.file) as archive:
            text = archive.read(EARLIER_NAME) if EARLIER_NAME in archive.namelist() else b"{}"
        earlier = msgspec.json.decode(text, type=dict[str, Manifest])
        return earlier | {self.digest.hex(): self.manifest}

    def after(self, before: "Packed") -> "Packed":
        """The bundle that takes the place of `before`, which the nodes will then delete."""
        is_same = (self.manifest, self._executables()) == (before.manifest, before._executables())
        if is_same and self.from_file and not before.is_foreign:
            return Packed(before.name, before.file, before.sources, self.doubts)
        packed = Packed(self.name, OpenFile(), doubts=self.doubts)
        shutil.copyfile(self.file, packed.file)
        with zipfile.ZipFile(packed.file, "a") as archive:
            archive.writestr(zipfile.ZipInfo(EARLIER_NAME), msgspec.json.encode(before.manifests))
        return packed

    @property
    def is_foreign(self) -> bool:
        """Whether its run's owner took it from a checkpoint that may be somebody else's."""
        with zipfile.ZipFile(self.file) as archive:
            return archive.comment == _FOREIGN

    def as_foreign(self) -> "Packed":
        """The mark is within the bundle, and so in each later checkpoint."""
        if self.is_foreign:
            return self
        packed = Packed(self.name, OpenFile())
        shutil.copyfile(self.file, packed.file)
        with zipfile.ZipFile(packed.file, "a") as archive:
            archive.comment = _FOREIGN
        return packed

    def is_same_program(self, bundle: str, manifest: Manifest | None) -> bool:
        """Digests alone cannot tell: a bundle names its release, and may lack prepared inputs."""
        if bundle == self.digest.hex() or manifest is None:
            return bundle == self.digest.hex()
        ours = self._as_if_packed_with(manifest)
        if ours.with_main_part and not manifest.with_main_part:
            ours = structs.replace(ours, other_files=ours.with_main_part)
        elif manifest.lockstep == ours.lockstep and manifest.other_files:
            beside = {name: getattr(ours, name) for name in _BESIDE_THE_PROGRAM}
            return structs.replace(manifest, **beside) == ours
        if _prepared(manifest) != _prepared(ours):
            return False
        if manifest.other_files:
            is_alike = manifest.meaning in ("", ours.meaning)  # It came with 0.6.0.
            return is_alike and manifest.other_files == ours.other_files
        return any(self._digest_with(manifest, topology) == bundle for topology in (True, False))

    def _as_if_packed_with(self, other: Manifest) -> Manifest:
        """Its manifest, with the places that the `other` has, and its way to note the settings."""
        with zipfile.ZipFile(self.file) as archive:
            ours = relocation.placed_as(self.manifest, other, archive.read)
        if ours.library_settings == (settings := other.library_settings) or not self.is_set_as(
            other
        ):
            return ours
        meaning = meaning_of(ours.pickle, settings)
        return structs.replace(ours, library_settings=settings, meaning=meaning)

    def is_set_as(self, other: Manifest) -> bool:
        from lockstep.bundle.earlier_settings import are_same  # It imports NumPy.

        return are_same(other.library_settings, self.manifest.library_settings)

    def _digest_with(self, manifest: Manifest, topology: bool) -> str:
        """The digest that the release which wrote `manifest` would have given these files."""
        scratch = OpenFile()
        with zipfile.ZipFile(self.file) as source, zipfile.ZipFile(scratch, "w") as target:
            target.writestr(zipfile.ZipInfo(MANIFEST_NAME), msgspec.json.encode(manifest))
            for each in source.infolist():
                if each.filename.startswith(f"{ALONG_FOLDER}/"):
                    continue
                if each.filename != MANIFEST_NAME and (topology or each.filename != TOPOLOGY_NAME):
                    (info := zipfile.ZipInfo(each.filename)).file_size = each.file_size
                    with source.open(each) as old, target.open(info, "w") as new:
                        shutil.copyfileobj(old, new)
        return file_digest(Path(scratch)).hex()

    def spec(self, swept: Mapping[str, Any] | None = None, **choices: Any) -> RunSpec:
        """A factory's manifest lacks the values that it is `swept` with."""
        parameters = msgspec.json.encode(self.manifest.parameters or swept or {}).decode()
        return RunSpec(
            name=self.name,
            bundle=self.digest,
            partitions=self.manifest.partitions,
            steps=self.manifest.steps,
            identity=self.manifest.identity,
            snapshot_bytes=self.manifest.snapshot_bytes,
            sleeping=self.manifest.sleeping,
            ranks_max=self.manifest.ranks_max,
            independent=self.manifest.independent,
            threads=self.manifest.threads,
            step_core_s=self.manifest.step_core_s,
            exchanges=self.manifest.exchanges,
            keep_every=self.manifest.keep_every,
            keep_on_request=self.manifest.keep_on_request,
            keep_last=self.manifest.keep_last,
            remedies=self.manifest.remedies,
            parameters=parameters if len(parameters) <= _PARAMETERS_CHARS_MAX else None,
            **choices,
        )


def _prepared(manifest: Manifest) -> dict[str, str]:
    return {name: each.xxh3_128 for name, each in manifest.inputs.items() if each.prepared}


def with_arguments(source: Any, arguments: Mapping[str, Any], call: Callable[..., Any]) -> Any:
    """Gives a factory the keywords that `call` has not taken for itself."""
    if not callable(source):
        if arguments:
            unknown = few(sorted(arguments))
            raise TypeError(f"{call.__name__}() has no option {unknown}, and is given no factory")
        return source
    try:
        free = inspect.signature(source).parameters.keys() - getattr(source, "keywords", {})
        options = [*inspect.signature(call).parameters][1:-1]
        if both := sorted(free.intersection(options)):
            raise TypeError(f"{both[0]} is also an option, so bind it with functools.partial")
        inspect.signature(source).bind(**arguments)
    except (TypeError, ValueError) as error:
        raise ProgramError(f"{call.__name__}() cannot call the factory: {error}") from None
    return functools.partial(source, **arguments)


def factory_of(source: Callable[..., "Program"]) -> "Factory":
    from lockstep.bundle.factory import Factory  # It imports NumPy.

    _require_not_loading()
    call = functools.partial(source)
    return Factory(call, _name_of(call.func))


def _require_not_loading() -> None:
    if getattr(sys.modules.get("lockstep.bundle.loading"), "under_way", False):
        raise ProgramError(
            "every node loads the program's file, so it must not start a run by itself: "
            'put that call under `if __name__ == "__main__":`'
        )


def _name_of(function: object) -> str:
    """That of the file which defines it. A notebook has none."""
    module = sys.modules.get(getattr(function, "__module__", ""))
    file = getattr(module, "__file__", None)
    return run_name(Path(file)) if file else NAMELESS


def run_name(file: Path) -> str:
    """LAMMPS's scripts are often named like in.melt."""
    is_script = file.stem == "in" and file.suffix not in ("", ".py", ".toml")
    return require_utf8(file.suffix[1:] if is_script else file.stem)


def differences(
    spec: RunSpec, partitions: int, identity: Mapping[str, str], done: int | None = None
) -> str:
    """Names what keeps `spec` from continuing a trajectory of `done` steps. Empty if nothing."""
    changed = changed_names(identity, spec.identity, done)
    if spec.partitions != partitions and "partitions" not in changed:
        changed.insert(0, "partitions")
    return few(changed, 5)


@own_errors()
def capture(source: "Source | Captured") -> Captured:
    """Call it once, in the user's own thread, which has the settings of their libraries."""
    if isinstance(source, Packed):
        return source
    _require_not_loading()
    if isinstance(source, str | os.PathLike):
        if not (path := Path(source)).is_file():
            raise ProgramError(f"{path} {'is not a file' if path.exists() else 'does not exist'}")
        return path
    if callable(source):
        return factory_of(source)
    from lockstep.bundle import factory, objects, opened  # They import NumPy.
    from lockstep.model import program

    if isinstance(source, factory.Factory):
        return source
    if not isinstance(source, program.Program):
        raise ProgramError(f"a program is a lockstep.Program, a factory or a path: {source!r}")
    packed = Packed(_name_of(getattr(source.simulate, "main", source.simulate)), OpenFile())
    with Path(packed.file).open("wb") as output, opened.watching() as read:
        objects.pack(source, output)
    packed.doubts[:] = doubts.inherited(read)
    return packed


@own_errors()
def pack(
    source: "Source | Captured",
    earlier: Manifest | None = None,
    offer: Offer | None = None,
    parameters: Mapping[str, Any] | None = None,
) -> Packed:
    with packing(source, earlier, offer, parameters) as wait:
        return wait()


@contextmanager
def packing(
    source: "Source | Captured",
    earlier: Manifest | None = None,
    offer: Offer | None = None,
    parameters: Mapping[str, Any] | None = None,
) -> Iterator[Callable[[], Packed]]:
    """Begins to pack, and gives a function that waits for the bundle.

    `earlier` is the manifest of the run to continue, if that has published a step.
    A file is given a sweep's `parameters`, which by default are that run's.
    """
    if isinstance(path := capture(source), Packed):
        yield lambda: path
        return
    packed = Packed(run_name(path) if isinstance(path, Path) else path.name, OpenFile())
    parameters = dict(parameters or (earlier.parameters if earlier else {}))
    command = [sys.executable, "-P", "-m", __name__, str(path)]
    exchange = OpenFile()  # The child replaces what it is given by the `sources`.
    with Path(exchange).open("w+b") as given, Path(packed.file).open("w+b") as output:
        pickle.dump((path, earlier, offer or Offer(), variables.of_script(), parameters), given)
        given.seek(0)
        child = subprocess.Popen(command, stdin=given, stdout=output)
    with child:

        def wait() -> Packed:
            if (code := child.wait()) == _REFUSED:
                raise ProgramError(Path(packed.file).read_text("utf-8", errors="replace"))
            if code != 0 or not Path(packed.file).stat().st_size:
                raise ProgramError(f"loading {path} ended its process, with status {code}")
            sources, inherited = pickle.loads(Path(exchange).read_bytes())
            packed.sources.update(sources)
            packed.doubts[:] = inherited
            return packed

        try:
            yield wait
        finally:
            child.kill()


def _child() -> int:
    with os.fdopen(os.dup(1), "r+b") as output, os.fdopen(os.dup(0), "r+b") as exchange:
        os.dup2(2, 1)  # What the program prints must not mix with the bundle.
        from lockstep.bundle import opened, parameters
        from lockstep.bundle.bundle import add_what_goes_along, pack_file

        source, earlier, rank_count.offer, variables.of_submitter, parameters.given = pickle.load(
            exchange
        )
        try:
            with opened.watching() as read:
                if isinstance(source, Path):
                    contents = pack_file(source, output, earlier)
                else:
                    contents = source.pack(output, earlier)
            inherited = doubts.inherited(read)
            if rank_count.offer.is_remote:
                add_what_goes_along(output)
        except LockstepError as error:
            output.truncate(output.seek(0))
            output.write(str(error).encode(errors="replace"))
            return _REFUSED
        exchange.truncate(exchange.seek(0))
        sources = {name: path.absolute() for name, path in contents.files.items()}
        pickle.dump((sources, inherited), exchange)
    return 0


if __name__ == "__main__":
    try:
        sys.exit(_child())
    except KeyboardInterrupt:
        sys.exit(1)
