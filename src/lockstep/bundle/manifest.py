"""What a bundle holds and needs. Reading it runs no user code."""

import hashlib
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import xxhash
from msgspec import Struct

from lockstep.errors import ProgramError

BUNDLE_FORMAT = 1
MANIFEST_NAME = "manifest.json"
TOPOLOGY_NAME = "topology.json"
EARLIER_NAME = "earlier.json"
ALONG_FOLDER = "along"


class Preparation(Struct, frozen=True):
    options: dict[str, Any]
    summary: Any


class Input(Struct, frozen=True, omit_defaults=True):
    path: str  # Within the bundle.
    bytes: int
    xxh3_128: str
    may_change: bool = False  # A run resumes with other contents.
    # Then `path` is the converted file, which a resume's bundle lacks. The rest is the source's.
    prepared: Preparation | None = None
    unmentioned: bool = False  # By a `Program` object. Its process may have named it for another.


class Manifest(Struct, frozen=True, kw_only=True, omit_defaults=True):
    format: int
    entry: str  # The .py, .toml or .pickle file, within the bundle.
    python: str
    lockstep: str
    packages: dict[str, str]
    modules: list[str]
    inputs: dict[str, Input]  # By the name that the program gave `input_file`.
    partitions: int
    steps: int
    identity: dict[str, str]
    snapshot_bytes: int
    sleeping: bool
    ranks_max: int = 0
    independent: bool = False
    threads: int = 1
    step_core_s: float = 0.0
    exchanges: float = 0.0
    keep_every: int = 0
    keep_on_request: int = 0
    keep_last: bool = False
    readout: dict[str, str] = {}
    remedies: dict[str, str] = {}
    module_folders: dict[str, str] = {}  # By top-level module, unless it lies beside the entry.
    variables: dict[str, str] = {}  # Digests of the environment variables that it has read.
    # A digest of all files but the prepared inputs, which tells versions of a program apart.
    other_files: str = ""
    meaning: str = ""  # Of a `Program` object: a finer digest of it, with its `library_settings`.
    pickle: str = ""  # What stands for its pickle in those two digests.
    placeless_pickle: str = ""  # The same, without the folders of its inputs.
    library_settings: dict[str, Any] = {}
    imports: list[str] = []  # They may set something in a library, so they precede the pickle.
    parameters: dict[str, Any] = {}  # From a sweep.
    findings: dict[str, bytes] = {}  # Of `computed_once`. Only the same release reads them.
    # The rest is for factories. By its place, a digest of the script without its main part:
    script: dict[str, str] = {}
    with_main_part: str = ""  # What `other_files` was before 0.8.1, if it has a `script`.
    read_by_script: dict[str, Input] = {}  # They do not travel, but it may hold their contents.
    copied: list[str] = []  # The variables of modules whose objects its pickle does not share.

    def place_of(self, module: str) -> str:
        """Where one of its `modules` lies within the bundle."""
        top = module.partition("/")[0].partition(".")[0]
        return f"{self.module_folders.get(top, Path(self.entry).parent)}/{module}"


def other_files(code: bytes, digests: Mapping[str, str]) -> str:
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode([code, *digests.items()]))


def meaning_of(pickle: str, settings: Mapping[str, Any]) -> str:
    parts = [bytes.fromhex(pickle), settings]
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(parts)) if pickle else ""


def digest_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, xxhash.xxh3_128).hexdigest()


def read_manifest(text: bytes) -> Manifest:
    if (found := msgspec.json.decode(text).get("format")) != BUNDLE_FORMAT:
        raise ProgramError(f"the bundle has format {found}; this Lockstep reads {BUNDLE_FORMAT}")
    return msgspec.json.decode(text, type=Manifest)
