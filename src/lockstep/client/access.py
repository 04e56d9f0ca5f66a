"""The access file: where a cluster's controllers are, and one user's credential.

It is the credential's PEM file below two lines of text, which TLS libraries skip:

    lockstep-access 1
    controllers head1:7400 head2:7400
    -----BEGIN ...
"""

import os
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

from lockstep.durable import replace_file
from lockstep.errors import LockstepError
from lockstep.net.credentials import Credential
from lockstep.net.tls import Address, format_address, parse_address

ACCESS_FORMAT = 1
VARIABLE = "LOCKSTEP_CLUSTER"


@dataclass(frozen=True)
class Access:
    controllers: tuple[Address, ...]
    credential: Credential
    is_jobs: bool = False  # It is used by the batch job that the cluster belongs to.


def default_path() -> Path:
    config = os.environ.get("XDG_CONFIG_HOME") or Path.home() / ".config"
    return Path(config) / "lockstep" / "access.pem"


def write(path: Path, controllers: Iterable[Address], credential_pem: bytes) -> None:
    """Makes an access file that only its owner can read."""
    addresses = " ".join(format_address(*each) for each in controllers)
    header = f"lockstep-access {ACCESS_FORMAT}\ncontrollers {addresses}\n".encode()
    path.parent.mkdir(parents=True, exist_ok=True)
    replace_file(path, header + credential_pem[credential_pem.index(b"-----BEGIN") :], 0o600)


def find(path: str | os.PathLike[str] | None = None) -> Access:
    """Reads the given file, or else the one that $LOCKSTEP_CLUSTER names, or else the default."""
    file = Path(path or os.environ.get(VARIABLE) or default_path()).expanduser()
    if not file.is_file():
        raise LockstepError(
            f"there is no access file at {file}: start a cluster with `lockstep cluster`, "
            f"or name the file that its operator gave you with --cluster or ${VARIABLE}"
        )
    header = file.read_text("utf-8-sig", "replace").partition("-----BEGIN")[0]
    match header.split():
        case ["lockstep-access", version, *_] if version != str(ACCESS_FORMAT):
            raise LockstepError(f"{file} has format {version}, which needs a newer Lockstep")
        case ["lockstep-access", _, "controllers", *addresses] if addresses:
            return Access(tuple(map(parse_address, addresses)), Credential(file.absolute()))
    raise LockstepError(f"{file} is not a Lockstep access file")
