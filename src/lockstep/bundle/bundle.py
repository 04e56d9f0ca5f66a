"""A bundle is a program with its own modules and input files: the zip file that nodes are sent.

The same program and inputs give the same bytes. Files keep their places relative to each other.
"""

import io
import operator
import os
import pickle
import pickletools
import platform
import stat
import sys
import zipfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path
from types import CellType, CodeType, FunctionType, ModuleType
from typing import IO, Any

import cloudpickle
import msgspec
import xxhash

from lockstep import __version__
from lockstep.bundle import library_settings, loading, module_values, script_copies, variables
from lockstep.bundle.imports import APP_PACKAGES, Imports, import_from, installed_version, top_of
from lockstep.bundle.manifest import (
    BUNDLE_FORMAT,
    MANIFEST_NAME,
    TOPOLOGY_NAME,
    Input,
    Manifest,
    digest_of,
    read_manifest,
)
from lockstep.errors import LockstepError, ProgramError, require_utf8
from lockstep.model import parallel, pickling, tracebacks
from lockstep.model.fingerprint import FirstWalk, fingerprint
from lockstep.model.program import Program
from lockstep.model.topology import topology_of
from lockstep.protocol.identity import changed_names
from lockstep.protocol.layout import Topology
from lockstep.scratch import OpenFile
from lockstep.words import few

BUNDLE_BYTES_MAX = 4 << 30
_PICKLE_NAME = "program.pickle"


@dataclass
class _Object:
    """What only the manifest of a `Program` object has."""

    digest: bytes = b""  # It stands for the pickle when versions are compared.
    meaning: str = ""
    library_settings: dict[str, Any] = field(default_factory=dict)
    unmentioned: set[str] = field(default_factory=set)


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
    is_older = _release(manifest.lockstep) < _release(__version__)
    own = {} if is_older else {"lockstep": manifest.lockstep}
    for name, wanted in (own | manifest.packages).items():
        if (found := __version__ if name == "lockstep" else installed_version(name)) is None:
            raise ProgramError(f"the program needs the package {name}, which this node lacks")
        if _release(found) != _release(wanted):
            raise ProgramError(
                f"the program was submitted with {name} {wanted}, but this node has {found}: "
                "after an upgrade, resume with the program's file"
            )
    parallel.processes_max, environment = 1, dict(os.environ)
    os.environ.update(library_settings.variables(manifest.library_settings))
    homes = dict.fromkeys(map(top_of, manifest.modules), str(Path(manifest.entry).parent))
    import_from(
        {top: folder.resolve() / at for top, at in (homes | manifest.module_folders).items()}
    )
    with users_errors():
        inputs = {name: (folder / each.path).resolve() for name, each in manifest.inputs.items()}
        program = loading.load(folder / manifest.entry, inputs, manifest)
        library_settings.apply(manifest.library_settings, manifest.packages)
    _require_same_meaning(program, manifest, is_older)
    variables.require_same(manifest.variables, manifest.other_files, environment)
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


def pack_file(path: Path, output: IO[bytes], earlier: Manifest | None) -> None:
    """Runs the file in this process, which should not have loaded another program."""
    before = set(sys.modules)
    with users_errors(), variables.noting_reads() as read:
        program = loading.load(path, earlier=earlier)
        program.check()
    path = loading.place_of(path)
    imports = Imports()
    imports.add_file(path.name, path)
    for name in sorted(set(sys.modules) - before - {loading.MODULE_NAME}):
        imports.add_module(name, required=False)
    if path.suffix.lower() not in (".py", ".pickle"):
        for name in set(APP_PACKAGES).intersection(sys.modules):
            imports.add_module(name)
    inputs, fixed = loading.inputs(), loading.fixed_inputs()
    prepared = loading.origin.prepared
    _pack(
        output, program, path, path.read_bytes(), imports, inputs, fixed, prepared, read, _Object()
    )


def pack_program(program: Program, output: IO[bytes]) -> None:
    """What a script or notebook defines goes in by value, and its modules as files."""
    program.check()
    inputs = {name: path for name, path in loading.script_inputs.items() if path.is_file()}
    cloudpickle.register_pickle_by_value(sys.modules["__main__"])  # It may have another name.
    pickler = _Sender(program, inputs, {})
    files = pickler.imports.files
    if homes := module_values.homes_of(pickler.copied, files, pickler.named, pickler.codes):
        pickler = _Sender(program, inputs, homes)
    module_values.require_subclasses(pickler.copied, pickler.named, pickler.codes)
    settings = module_values.settings_for(pickler.content, pickler.named, pickler.codes)
    needs = module_values.require_as_imported(
        pickler.imports.files, pickler.named, pickler.held, pickler.codes, settings
    )
    if needs.plugins:
        pickler = _Sender(_WithImports(program, needs.plugins), inputs, homes)
    entry = Path.cwd() / _PICKLE_NAME
    content, fixed, read = pickler.content, loading.script_fixed, needs.read
    try:
        first = _first_digest(program, inputs)
        extras = script_copies.enum_attributes(pickler.copied.values())
        whole = (program, extras) if extras else program
        meaning = fingerprint(whole, _Pickler(io.BytesIO(), inputs))
    except RecursionError:
        first = meaning = content
    parts = [meaning, library_settings.changed(), *sorted(needs.plugins)]
    meaning = xxhash.xxh3_128_digest(msgspec.msgpack.encode(parts))
    texts = {each for _, each, _ in pickletools.genops(content) if isinstance(each, str)}
    about = _Object(first, meaning.hex(), needs.settings, inputs.keys() - texts)
    _pack(output, program, entry, content, pickler.imports, inputs, fixed, {}, read, about)


def other_files_of(bundle: Path) -> str:
    """`Manifest.other_files` for a pickled program of a release that noted none. It is loaded."""
    with zipfile.ZipFile(bundle) as archive:
        entry = read_manifest(archive.read(MANIFEST_NAME)).entry
        program = pickle.loads(archive.read(entry))
        names = sorted(set(archive.namelist()) - {MANIFEST_NAME, TOPOLOGY_NAME, entry})
        digests = {name: xxhash.xxh3_128_hexdigest(archive.read(name)) for name in names}
    return _other_files(_first_digest(program, loading.script_inputs), digests)


def _first_digest(program: Program, inputs: dict[str, Path]) -> bytes:
    return FirstWalk(_Pickler(io.BytesIO(), inputs), {}, "").digest(program)


def _other_files(meaning: bytes, digests: Mapping[str, str]) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode([meaning, *digests.items()]))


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


class _Pickler(pickling.Pickler):
    """Notes the modules that the pickle names, and points input files at their copies."""

    def __init__(self, file: io.BytesIO, inputs: dict[str, Path]) -> None:
        super().__init__(file)
        self.imports = Imports()
        self.named: dict[str, None] = {}  # Modules, in the order in which a node imports them.
        self.held: set[str] = set()  # The functions that go by their names.
        self.codes: list[tuple[CodeType, str]] = []  # What goes in by value, and its package.
        self._input_names = {path: name for name, path in inputs.items()}

    def reducer_override(self, value: Any) -> Any:
        if isinstance(value, Path) and value in self._input_names:
            return loading.input_file, (self._input_names[value],)
        reduced = super().reducer_override(value)
        if isinstance(value, FunctionType) and reduced is not NotImplemented:
            self.codes.append((value.__code__, value.__globals__.get("__package__") or ""))
            self.imports.add_code(*self.codes[-1])
            return reduced
        if isinstance(value, FunctionType):
            self.held.add(value.__name__)
        name = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", "")
        if isinstance(name, str) and not name.startswith("cloudpickle"):
            self.imports.add_module(name)
            self.named[name] = None
        return reduced


@dataclass
class _WithImports:
    """It is unpickled as the program, once these modules have been imported too."""

    program: Program
    modules: list[str]

    def __reduce__(self) -> tuple[Any, ...]:
        return operator.getitem, ((self.program, *map(sys.modules.get, self.modules)), 0)


class _Sender(_Pickler):
    """Makes the pickle that travels. The digests of a program's versions do without this."""

    def __init__(self, program: object, inputs: dict[str, Path], homes: module_values.Homes):
        super().__init__(file := io.BytesIO(), inputs)
        self.copied: dict[int, type] = {}  # The classes that go in whole, by their ids.
        self._homes, self._cells = homes, dict[int, CellType]()
        try:
            self.dump(program)
        except Exception as error:
            problem = f"the program holds something that cannot travel: {error}"
            raise ProgramError(problem) from error
        self.content = file.getvalue()

    def reducer_override(self, value: Any) -> Any:
        if id(value) in self._homes:
            return getattr, self._homes[id(value)]
        reduced = super().reducer_override(value)
        if reduced is NotImplemented or len(reduced) < 3:
            return reduced
        if isinstance(value, type):
            self.copied[id(value)] = value
        return script_copies.mended(value, reduced, self._cells)


def _pack(
    output: IO[bytes],
    program: Program,
    entry: Path,
    content: bytes,
    imports: Imports,
    inputs: dict[str, Path],
    fixed: set[Path],
    prepared: Mapping[str, tuple[Input, OpenFile | None]],
    read: variables.Reads,
    about: _Object,
) -> None:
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
    other_files = _other_files(about.digest or content, digests)
    manifest = Manifest(
        format=BUNDLE_FORMAT,
        entry=inside(entry),
        python=platform.python_version(),
        lockstep=__version__,
        packages=imports.packages(),
        modules=sorted(set(imports.files) - {entry.name}),
        inputs={
            name: _describe(
                path, inside(places[name]), digests, path not in fixed, name in about.unmentioned
            )
            for name, path in sorted(inputs.items())
        }
        | {name: described for name, (described, _) in prepared.items()},
        partitions=program.partitions,
        steps=program.steps,
        identity=_identity(program),
        snapshot_bytes=int(program.snapshot_bytes),
        sleeping=bool(program.sleeping),
        keep_every=program.keep_every,
        remedies=dict(program.remedies),
        module_folders={top: inside(at) for top, at in sorted(homes.items()) if at != entry.parent},
        keep_last=bool(program.keep_last),
        readout={str(name): str(unit) for name, unit in program.readout.items()},
        variables=variables.digests(read, other_files),
        other_files=other_files,
        meaning=about.meaning,
        library_settings=about.library_settings,
    )
    files |= {each.path: Path(file) for each, file in prepared.values() if file}
    done, total = 0, sum(path.stat().st_size for path in files.values())
    input_paths = set(inputs.values())
    with zipfile.ZipFile(output, "w") as archive:  # A bare ZipInfo has a fixed date.
        archive.writestr(zipfile.ZipInfo(MANIFEST_NAME), msgspec.json.encode(manifest))
        if (topology := topology_of(program)) != Topology():
            archive.writestr(zipfile.ZipInfo(TOPOLOGY_NAME), msgspec.json.encode(topology))
        archive.writestr(zipfile.ZipInfo(manifest.entry), content)
        for name, path in sorted(files.items()):
            entry_info = zipfile.ZipInfo(name)
            entry_info.file_size = path.stat().st_size  # Says whether it needs ZIP64.
            if path in input_paths and path.stat().st_mode & stat.S_IXUSR:
                entry_info.external_attr = stat.S_IRWXU << 16
            with path.open("rb") as source, archive.open(entry_info, "w") as target:
                while chunk := source.read(1 << 20):
                    parallel.show_progress("Packing the program's files", done / total)
                    done += target.write(chunk)


def _describe(
    path: Path, inside: str, digests: Mapping[str, str], may_change: bool, unmentioned: bool
) -> Input:
    digest = digests.get(inside) or digest_of(path)
    return Input(inside, path.stat().st_size, digest, may_change, unmentioned=unmentioned)


def _release(version: str) -> list[tuple[int, str]]:
    """Versions that differ only in their patch number count as the same. 10 comes after 9."""
    return [(len(part), part) for part in version.split(".")[:2]]
