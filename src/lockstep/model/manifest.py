"""What a bundle holds and needs. Reading it runs no user code."""

import msgspec
from msgspec import Struct

from lockstep.errors import ProgramError

BUNDLE_FORMAT = 1
MANIFEST_NAME = "manifest.json"


class Input(Struct, frozen=True, omit_defaults=True):
    path: str  # Within the bundle.
    bytes: int
    xxh3_128: str
    may_change: bool = False  # A run resumes with other contents.


class Manifest(Struct, frozen=True, kw_only=True):
    format: int = BUNDLE_FORMAT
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


def read_manifest(text: bytes) -> Manifest:
    if (found := msgspec.json.decode(text).get("format")) != BUNDLE_FORMAT:
        raise ProgramError(f"the bundle has format {found}; this Lockstep reads {BUNDLE_FORMAT}")
    return msgspec.json.decode(text, type=Manifest)
