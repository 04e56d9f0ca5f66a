"""A bundle is a program with its own modules and input files: the zip file that nodes are sent.

The same program and inputs give the same bytes. Files keep their places relative to each other.
"""

import os
import pickletools
import platform
import re
import stat
import sys
import zipfile
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any

import msgspec
import xxhash

from lockstep import __version__
from lockstep.bundle import (
    earlier_settings,
    findings,
    library_settings,
    loading,
    parameters,
    variables,
)
from lockstep.bundle.imports import (
    APP_PACKAGES,
    Imports,
    import_from,
    installed_version,
    top_of,
    without_main_part,
)
from lockstep.bundle.manifest import (
    ALONG_FOLDER,
    BUNDLE_FORMAT,
    MANIFEST_NAME,
    TOPOLOGY_NAME,
    Input,
    Manifest,
    digest_of,
    meaning_of,
    other_files,
    read_manifest,
)
from lockstep.errors import LockstepError, ProgramError, require_utf8
from lockstep.model import parallel, tracebacks
from lockstep.model.gang import Gang
from lockstep.model.program import Program
from lockstep.model.topology import topology_of
from lockstep.protocol.identity import changed_names
from lockstep.protocol.layout import Topology
from lockstep.protocol.releases import numbers_of
from lockstep.scratch import OpenFile
from lockstep.words import few

BUNDLE_BYTES_MAX = 4 << 30


@dataclass
class Entry:
    """The file that a node loads first, and what it imports."""

    path: Path
    content: bytes
    imports: Imports
    digest: bytes = b""  # It stands for a pickle when versions are compared.
    placeless_digest: bytes = b""
    library_settings: dict[str, Any] = field(default_factory=dict)
    first_imports: list[str] = field(default_factory=list)
    environment: set[str] = field(default_factory=set)  # Variables that its libraries may read.
    # Of a factory, or an object whose script the nodes import, as in the manifest:
    script: Path | None = None
    reached: Collection[str] = ()  # The script's variables that the program can reach.
    read_by_script: dict[str, Input] = field(default_factory=dict)
    copied: list[str] = field(default_factory=list)


@dataclass
class Contents:
    manifest: Manifest
    topology: Topology
    entry: bytes
    files: dict[str, Path]  # The others, by their places in the bundle.
    environment: Collection[str] = ()  # As in its `Entry`.

    def _texts(self) -> Iterator[str]:
        yield from self.environment
        if self.manifest.entry.endswith(".pickle"):
            yield from texts_in(self.entry)
        modules = (path.read_bytes() for name, path in self.files.items() if name.endswith(".py"))
        for source in self.entry, *modules:
            yield from map(bytes.decode, re.findall(rb"""(?<=['"])\w+(?=['"])""", source))

    def write(self, output: IO[bytes], read: variables.Reads) -> None:
        digests = variables.digests(read, self.manifest.other_files, self._texts())
        manifest = msgspec.structs.replace(self.manifest, variables=digests)
        done, total = 0, sum(path.stat().st_size for path in self.files.values())
        inputs = {each.path for each in manifest.inputs.values() if not each.prepared}
        with zipfile.ZipFile(output, "w") as archive:  # A bare ZipInfo has a fixed date.
            archive.writestr(zipfile.ZipInfo(MANIFEST_NAME), msgspec.json.encode(manifest))
            if self.topology != Topology():
                archive.writestr(zipfile.ZipInfo(TOPOLOGY_NAME), msgspec.json.encode(self.topology))
            archive.writestr(zipfile.ZipInfo(manifest.entry), self.entry)
            for name, path in sorted(self.files.items()):
                entry_info = zipfile.ZipInfo(name)
                entry_info.file_size = path.stat().st_size  # Says whether it needs ZIP64.
                if name in inputs and path.stat().st_mode & stat.S_IXUSR:
                    entry_info.external_attr = stat.S_IRWXU << 16
                with path.open("rb") as source, archive.open(entry_info, "w") as target:
                    while chunk := source.read(1 << 20):
                        parallel.show_progress("Packing the program's files", done / total)
                        done += target.write(chunk)


def texts_in(pickled: bytes) -> set[str]:
    return {each for _, each, _ in pickletools.genops(pickled) if isinstance(each, str)}


def refuse_paths_as_text(pickled: bytes, inputs: Iterable[Path], program: Program) -> None:
    """For `inputs` that the pickle does not hold as paths. Tasks would read the originals."""
    if not (data := [path for path in inputs if path.suffix != ".py"]):  # Code names its own file.
        return
    labels = {*map(str, program.identity.values()), program.description}
    texts = "\0".join(texts_in(pickled) - labels)
    for path in data:
        if re.search(rf"(?<![\w./-]){re.escape(str(path))}(?![\w./-])", texts):
            raise ProgramError(
                f"the program holds {path} as text, which names the file on this machine: "
                "keep what input_file returns as a Path, and make the text within the task"
            )


def entry_of(folder: Path) -> Path:
    """The program's own file, in an unzipped bundle."""
    return folder / read_manifest((folder / MANIFEST_NAME).read_bytes()).entry


def load(folder: Path) -> Program:
    """Runs the user's code in an unzipped bundle, if this machine has what it needs."""
    manifest = read_manifest((folder / MANIFEST_NAME).read_bytes())
    if _release(manifest.python) != _release(platform.python_version()):
        raise ProgramError(
            f"the program was submitted with Python {manifest.python}, "
            f"but this node has {platform.python_version()}"
        )
    submitted = f"the program was submitted with Lockstep {manifest.lockstep}"
    if numbers_of(manifest.lockstep) > numbers_of(__version__):
        raise ProgramError(f"{submitted}, but this node has {__version__}: upgrade the cluster")
    is_older = numbers_of(manifest.lockstep) < numbers_of(__version__)
    for name, wanted in manifest.packages.items():
        if (found := installed_version(name)) is None:
            raise ProgramError(f"the program needs the package {name}, which this node lacks")
        if _release(found) != _release(wanted):
            raise ProgramError(
                f"the program was submitted with {name} {wanted}, but this node has {found}: "
                "after an upgrade, resume with the program's file"
            )
    environment = dict(os.environ)
    program = load_unchecked(folder, manifest)
    _require_same_meaning(program, manifest, is_older)
    variables.require_same(manifest.variables, manifest.other_files, environment)
    if is_older:  # No command has shown what this release makes of the program.
        news = [f"lockstep: {submitted}, and goes on under {__version__}", program.description]
        print(*filter(None, news), sep="\n", file=sys.stderr, flush=True)
    return program


def load_unchecked(folder: Path, manifest: Manifest | None = None) -> Program:
    manifest = manifest or read_manifest((folder / MANIFEST_NAME).read_bytes())
    parameters.given, findings.unzipped = manifest.parameters, folder.resolve()
    parallel.processes_max = 1
    os.environ.update(earlier_settings.variables(manifest.library_settings))
    homes = dict.fromkeys(map(top_of, manifest.modules), str(Path(manifest.entry).parent))
    import_from(
        {top: folder.resolve() / at for top, at in (homes | manifest.module_folders).items()}
    )
    with users_errors():
        inputs = {name: folder.resolve() / each.path for name, each in manifest.inputs.items()}
        program = loading.load(folder / manifest.entry, inputs, manifest)
        library_settings.apply(manifest.library_settings, manifest.packages)
    return program


def _require_same_meaning(program: Program, manifest: Manifest, is_older: bool) -> None:
    changed = changed_names(manifest.identity, _identity(program))
    changed += [
        name
        for name in ("partitions", "steps")
        if getattr(program, name) != getattr(manifest, name)
    ]
    if changed and is_older:
        raise ProgramError(
            f"the program was submitted with Lockstep {manifest.lockstep}, and has other "
            f"{few(changed)} under {__version__}: resume with the program's file"
        )
    if changed:
        raise ProgramError(
            f"the program has other {few(changed)} here than where it was submitted. Environment "
            "variables and the time do not travel: read such values from an input_file"
        )


def _identity(program: Program) -> dict[str, str]:
    return {str(name): str(value) for name, value in sorted(program.identity.items())}


def pack_file(path: Path, output: IO[bytes], earlier: Manifest | None) -> Contents:
    """Runs the file in this process, which should not have loaded another program."""
    entry = Entry(place := loading.place_of(path), path.read_bytes(), Imports())

    def load_it() -> Program:
        program = loading.load(path, earlier=earlier)
        entry.imports.add_file(place.name, place)
        return program

    return pack_loading(entry, load_it, output)


def pack_loading(entry: Entry, load_it: Callable[[], Program], output: IO[bytes]) -> Contents:
    """Packs a program with what it imports and reads while it loads."""
    before = set(sys.modules)
    with users_errors(), variables.noting_reads() as read:
        program = load_it()
        program.check()
    for name in sorted(set(sys.modules) - before - {loading.MODULE_NAME}):
        entry.imports.add_module(name, required=False)
    if entry.path.suffix.lower() not in (".py", ".pickle"):
        for name in set(APP_PACKAGES).intersection(sys.modules):
            entry.imports.add_module(name)
    origin = loading.origin
    contents = contents_of(program, entry, origin.inputs, origin.fixed, origin.prepared)
    contents.manifest = msgspec.structs.replace(contents.manifest, findings=origin.findings)
    contents.write(output, read)
    return contents


def add_what_goes_along(output: IO[bytes]) -> None:
    """To the bundle of the program that has just loaded."""
    with zipfile.ZipFile(output, "a") as archive, users_errors():
        for name, make in sorted(loading.origin.along.items()):
            archive.writestr(zipfile.ZipInfo(f"{ALONG_FOLDER}/{name}"), make())


@contextmanager
def users_errors() -> Iterator[None]:
    """Turns an exception into a `ProgramError` that shows only the user's own frames."""
    try:
        yield
    except LockstepError:
        raise
    except (Exception, SystemExit) as error:
        text = tracebacks.describe(error)
        raise ProgramError(f"the program failed while it loaded:\n{text}") from None


def contents_of(
    program: Program,
    first: Entry,
    inputs: dict[str, Path],
    fixed: set[Path],
    prepared: Mapping[str, tuple[Input, OpenFile | None]],
    unmentioned: Collection[str] = (),
) -> Contents:
    entry, imports = first.path, first.imports
    if both := inputs.keys() & prepared.keys():
        raise ProgramError(f"{both.pop()} cannot be both an input_file and a prepared_input")
    places = {
        name: loading.place_of_input(entry.parent, name, path) for name, path in inputs.items()
    }
    # A module names the files beside it by absolute paths. It must then keep its place too.
    is_tied = any(Path(name).is_absolute() for name in inputs)
    homes = {
        top_of(name): Path(os.path.abspath(path)).parents[name.count("/")]  # noqa: PTH100
        for name, path in imports.files.items()
        if is_tied and name != entry.name
    }
    folders = [entry.parent, *homes.values(), *(place.parent for place in places.values())]
    root = os.path.commonpath(folders)

    def inside(place: Path) -> str:
        return str("files" / place.relative_to(root))

    files = {
        inside(homes.get(top_of(name), entry.parent) / name): path
        for name, path in imports.files.items()
        if name != entry.name
    }
    files |= {inside(places[name]): path for name, path in inputs.items()}
    files.pop(inside(entry), None)
    for name in (inside(entry), *files, *inputs, *prepared):
        require_utf8(name)
    if (size := sum(path.stat().st_size for path in files.values())) > BUNDLE_BYTES_MAX:
        raise ProgramError(
            f"a program and its input files have at most {BUNDLE_BYTES_MAX:,} bytes, not {size:,}"
        )
    digests = {name: digest_of(path) for name, path in sorted(files.items())}
    script = {
        name: xxhash.xxh3_128_hexdigest(without_main_part(path.read_bytes(), first.reached))
        for name, path in files.items()
        if path.resolve() == first.script and path not in inputs.values()
    }
    manifest = Manifest(
        format=BUNDLE_FORMAT,
        entry=inside(entry),
        python=platform.python_version(),
        lockstep=__version__,
        packages=imports.packages(),
        modules=sorted(set(imports.files) - {entry.name}),
        inputs={
            name: _describe(
                path,
                inside(places[name]),
                digests,
                path.resolve() not in fixed,
                name in unmentioned,
            )
            for name, path in sorted(inputs.items())
        }
        | {name: described for name, (described, _) in prepared.items()},
        partitions=program.partitions,
        steps=program.steps,
        identity=_identity(program),
        snapshot_bytes=int(program.snapshot_bytes),
        sleeping=bool(program.sleeping),
        ranks_max=program.ranks_max,
        independent=isinstance(program.simulate, Gang) and bool(program.simulate.independent),
        threads=int(program.simulate.threads) if isinstance(program.simulate, Gang) else 1,
        step_core_s=float(getattr(program.simulate, "step_core_s", 0)),
        exchanges=float(getattr(program.simulate, "exchanges", 0)),
        keep_every=program.keep_every,
        keep_on_request=program.keep_on_request,
        remedies=dict(program.remedies),
        module_folders={top: inside(at) for top, at in sorted(homes.items()) if at != entry.parent},
        keep_last=bool(program.keep_last),
        readout={str(name): str(unit) for name, unit in program.readout.items()},
        other_files=other_files(first.digest or first.content, digests | script),
        meaning=meaning_of(first.digest.hex(), first.library_settings),
        pickle=first.digest.hex(),
        placeless_pickle=first.placeless_digest.hex(),
        library_settings=first.library_settings,
        imports=first.first_imports,
        parameters=dict(sorted(parameters.given.items())),
        script=script,
        with_main_part=other_files(first.digest, digests) if script else "",
        read_by_script=first.read_by_script,
        copied=first.copied,
    )
    files |= {each.path: Path(file) for each, file in prepared.values() if file}
    return Contents(manifest, topology_of(program), first.content, files, first.environment)


def _describe(
    path: Path, inside: str, digests: Mapping[str, str], may_change: bool, unmentioned: bool
) -> Input:
    digest = digests.get(inside) or digest_of(path)
    return Input(inside, path.stat().st_size, digest, may_change, unmentioned=unmentioned)


def _release(version: str) -> list[tuple[int, str]]:
    """Versions that differ only in their patch number count as the same. 10 comes after 9."""
    return [(len(part), part) for part in version.split(".")[:2]]
