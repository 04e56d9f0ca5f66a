"""Packs a program for submission.

A file is loaded in a child process. So its imports cannot clash with those of the caller or of
another program, a corrected module is read afresh, and the caller can start a cluster meanwhile.
"""

import functools
import os
import subprocess
import sys
import tempfile
import zipfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias

import msgspec

from lockstep.errors import LockstepError, ProgramError
from lockstep.model.manifest import MANIFEST_NAME, TOPOLOGY_NAME, Manifest, read_manifest
from lockstep.net.checked_files import file_digest
from lockstep.protocol.identity import changed_names
from lockstep.protocol.layout import Topology
from lockstep.protocol.record import RunSpec
from lockstep.scratch import OpenFile
from lockstep.words import few

if TYPE_CHECKING:
    from lockstep.model.program import Program

Source: TypeAlias = "Program | str | os.PathLike[str]"

_REFUSED = 65


@dataclass(frozen=True)
class Packed:
    name: str
    file: OpenFile  # It may be far larger than memory.

    def chunks(self) -> Iterator[bytes]:
        with Path(self.file).open("rb") as file:
            yield from iter(lambda: file.read(1 << 20), b"")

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
        """Only then do equal programs give equal bytes: a pickle can differ from time to time."""
        return not self.manifest.entry.endswith(".pickle")

    def is_same_program(self, bundle: str, manifest: Manifest | None) -> bool:
        """A bundle for a resume lacks the prepared inputs, so its own digest cannot tell."""
        same_manifest = bool(self.manifest.other_files) and manifest == self.manifest
        return same_manifest or bundle == self.digest.hex()

    def spec(self, **choices: Any) -> RunSpec:
        return RunSpec(
            name=self.name,
            bundle=self.digest,
            partitions=self.manifest.partitions,
            steps=self.manifest.steps,
            identity=self.manifest.identity,
            snapshot_bytes=self.manifest.snapshot_bytes,
            sleeping=self.manifest.sleeping,
            keep_every=self.manifest.keep_every,
            keep_last=self.manifest.keep_last,
            remedies=self.manifest.remedies,
            **choices,
        )


def run_name(file: Path) -> str:
    """LAMMPS's scripts are often named like in.melt."""
    is_script = file.stem == "in" and file.suffix not in ("", ".py", ".toml")
    return file.suffix[1:] if is_script else file.stem


def differences(
    spec: RunSpec, partitions: int, identity: Mapping[str, str], done: int | None = None
) -> str:
    """Names what keeps `spec` from continuing a trajectory of `done` steps. Empty if nothing."""
    changed = changed_names(identity, spec.identity, done)
    if spec.partitions != partitions and "partitions" not in changed:
        changed.insert(0, "partitions")
    return few(changed, 5)


def pack(source: "Source | Packed", earlier: Manifest | None = None) -> Packed:
    if isinstance(source, Packed):
        return source
    with packing(source, earlier) as wait:
        return wait()


@contextmanager
def packing(source: Source, earlier: Manifest | None = None) -> Iterator[Callable[[], Packed]]:
    """Begins to pack, and gives a function that waits for the bundle.

    `earlier` is the manifest of the run to continue, if that has published a step.
    """
    if getattr(sys.modules.get("lockstep.model.loading"), "under_way", False):
        raise ProgramError(
            "every node loads the program's file, so it must not start a run by itself: "
            'put that call under `if __name__ == "__main__":`'
        )
    if not isinstance(source, str | os.PathLike):
        from lockstep.model import bundle, program  # They import NumPy.

        if not isinstance(source, program.Program):
            raise ProgramError(f"a program is a lockstep.Program or a path, not {source!r}")
        packed = Packed("program", OpenFile())
        with Path(packed.file).open("wb") as output:
            bundle.pack_program(source, output)
        yield lambda: packed
        return
    path = Path(source)
    if not path.is_file():
        raise ProgramError(f"{path} {'is not a file' if path.exists() else 'does not exist'}")
    command = [sys.executable, "-P", "-m", __name__, str(path)]
    packed = Packed(run_name(path), OpenFile())
    with tempfile.TemporaryFile() as given, Path(packed.file).open("wb") as output:
        given.write(msgspec.json.encode(earlier))
        given.seek(0)
        child = subprocess.Popen(command, stdin=given, stdout=output)
    with child:

        def wait() -> Packed:
            if (code := child.wait()) == _REFUSED:
                raise ProgramError(Path(packed.file).read_text("utf-8", errors="replace"))
            if code != 0 or not Path(packed.file).stat().st_size:
                raise ProgramError(f"loading {path} ended its process, with status {code}")
            return packed

        try:
            yield wait
        finally:
            child.kill()


def _child(path: Path) -> int:
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)  # What the program prints must not mix with the bundle.
        from lockstep.model.bundle import pack_file

        earlier = msgspec.json.decode(sys.stdin.buffer.read(), type=Manifest | None)
        try:
            pack_file(path, output, earlier)
        except LockstepError as error:
            output.truncate(output.seek(0))
            output.write(str(error).encode(errors="replace"))
            return _REFUSED
    return 0


if __name__ == "__main__":
    try:
        sys.exit(_child(Path(sys.argv[1])))
    except KeyboardInterrupt:
        sys.exit(1)
