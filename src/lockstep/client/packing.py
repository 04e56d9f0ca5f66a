"""Packs a program for submission.

A file is loaded in a child process. So its imports cannot clash with those of the caller or of
another program, a corrected module is read afresh, and the caller can start a cluster meanwhile.
"""

import functools
import io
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

import xxhash

from lockstep.errors import LockstepError, ProgramError
from lockstep.model.manifest import MANIFEST_NAME, Manifest, read_manifest
from lockstep.protocol.record import RunSpec
from lockstep.words import few

if TYPE_CHECKING:
    from lockstep.model.program import Program

Source: TypeAlias = "Program | str | os.PathLike[str]"

_REFUSED = 65


@dataclass(frozen=True)
class Packed:
    name: str
    data: bytes

    @functools.cached_property
    def digest(self) -> bytes:
        return xxhash.xxh3_128_digest(self.data)

    @functools.cached_property
    def manifest(self) -> Manifest:
        with zipfile.ZipFile(io.BytesIO(self.data)) as archive:
            return read_manifest(archive.read(MANIFEST_NAME))

    @property
    def from_file(self) -> bool:
        """Only then do equal programs give equal bytes: a pickle can differ from time to time."""
        return not self.manifest.entry.endswith(".pickle")

    def spec(self, **choices: Any) -> RunSpec:
        return RunSpec(
            name=self.name,
            bundle=self.digest,
            partitions=self.manifest.partitions,
            steps=self.manifest.steps,
            identity=self.manifest.identity,
            snapshot_bytes=self.manifest.snapshot_bytes,
            sleeping=self.manifest.sleeping,
            **choices,
        )


def differences(spec: RunSpec, partitions: int, identity: Mapping[str, str]) -> str:
    """Names what keeps `spec` from continuing a trajectory. Empty if nothing does."""
    names = sorted({*spec.identity, *identity})
    changed = [name for name in names if spec.identity.get(name) != identity.get(name)]
    if spec.partitions != partitions and "partitions" not in changed:
        changed.insert(0, "partitions")
    return few(changed, 5)


def pack(source: "Source | Packed") -> Packed:
    if isinstance(source, Packed):
        return source
    with packing(source) as wait:
        return wait()


@contextmanager
def packing(source: Source) -> Iterator[Callable[[], Packed]]:
    """Begins to pack, and gives a function that waits for the bundle."""
    if getattr(sys.modules.get("lockstep.model.loading"), "under_way", False):
        raise ProgramError(
            "every node loads the program's file, so it must not start a run by itself: "
            'put that call under `if __name__ == "__main__":`'
        )
    if not isinstance(source, str | os.PathLike):
        from lockstep.model import bundle, program  # They import NumPy.

        if not isinstance(source, program.Program):
            raise ProgramError(f"a program is a lockstep.Program or a path, not {source!r}")
        packed = Packed("program", bundle.pack_program(source))
        yield lambda: packed
        return
    path = Path(source)
    if not path.is_file():
        raise ProgramError(f"{path} {'is not a file' if path.exists() else 'does not exist'}")
    command = [sys.executable, "-P", "-m", __name__, str(path)]
    with (
        tempfile.TemporaryFile() as output,
        subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output) as child,
    ):

        @functools.cache
        def wait() -> Packed:
            code = child.wait()
            output.seek(0)
            if code == _REFUSED:
                raise ProgramError(output.read().decode(errors="replace"))
            if code != 0 or not (data := output.read()):
                raise ProgramError(f"loading {path} ended its process, with status {code}")
            return Packed(path.stem, data)

        try:
            yield wait
        finally:
            child.kill()


def _child(path: Path) -> int:
    with os.fdopen(os.dup(1), "wb") as output:
        os.dup2(2, 1)  # What the program prints must not mix with the bundle.
        from lockstep.model.bundle import pack_file

        try:
            output.write(pack_file(path))
        except LockstepError as error:
            output.write(str(error).encode(errors="replace"))
            return _REFUSED
    return 0


if __name__ == "__main__":
    try:
        sys.exit(_child(Path(sys.argv[1])))
    except KeyboardInterrupt:
        sys.exit(1)
