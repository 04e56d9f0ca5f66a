"""Who is at each end of a link.

A credential is one PEM file: a private key, its certificate, and the cluster's two roots.
The first root signs nodes and users. The second signs controllers and etcd members, and is
the only one that etcd trusts, since etcd admits every certificate of a trusted root.
"""

import re
import ssl
from collections.abc import Container
from dataclasses import dataclass
from enum import StrEnum
from pathlib import Path
from typing import Any

from lockstep.errors import LockstepError
from lockstep.protocol import serials

_CERTIFICATE = re.compile(r"-----BEGIN CERTIFICATE-----.+?-----END CERTIFICATE-----", re.DOTALL)
_NO_ROLE = "the other side's certificate names no role"


class Role(StrEnum):
    CONTROLLER = "controller"
    NODE = "node"
    USER = "user"
    ADMIN = "admin"  # A user who may also drain nodes, revoke credentials and change any run.
    ETCD = "etcd"


PEOPLE = (Role.ADMIN, Role.USER)


@dataclass(frozen=True)
class Identity:
    role: Role
    name: str
    serial: str  # Upper-case hexadecimal. Revocation goes by it.

    def is_revoked(self, revoked: Container[str]) -> bool:
        if self.role in PEOPLE:
            return serials.is_revoked(self.name, self.serial, revoked)
        return self.serial in revoked


class WrongPeer(ConnectionError):
    """The other side has a credential of this cluster, but not one for what it is doing."""


class Credential:
    """The contexts check the other side's certificate, but not its role: see `identity_of`."""

    def __init__(self, path: Path | str) -> None:
        self.path = Path(path)
        self._contexts: dict[tuple[int, int], ssl.SSLContext] = {}

    def client_context(self) -> ssl.SSLContext:
        return self._context(ssl.PROTOCOL_TLS_CLIENT, first_root=0)

    def server_context(self) -> ssl.SSLContext:
        return self._context(ssl.PROTOCOL_TLS_SERVER, first_root=0)

    def ledger_context(self) -> ssl.SSLContext:
        """For a controller's calls to etcd. No node or user can pose as a member to it."""
        return self._context(ssl.PROTOCOL_TLS_CLIENT, first_root=1)

    def roots(self) -> list[str]:
        return roots_in(self.path.read_text(encoding="utf-8-sig"))

    def _context(self, protocol: int, first_root: int) -> ssl.SSLContext:
        """What every link demands. `libssl.copy_context` reads it from here."""
        if known := self._contexts.get((protocol, first_root)):
            return known
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3  # Both ends then choose AES-GCM.
        context.check_hostname = False  # Roles are checked instead, so hosts can be renamed.
        context.verify_mode = ssl.CERT_REQUIRED
        if protocol == ssl.PROTOCOL_TLS_SERVER:
            context.num_tickets = 0
        try:
            context.load_cert_chain(self.path)
            context.load_verify_locations(cadata="\n".join(self.roots()[first_root:]))
        except (ssl.SSLError, ValueError):
            raise LockstepError(f"{self.path} is not a Lockstep credential") from None
        except OSError as error:
            raise LockstepError(
                f"cannot read the credential {self.path}: {error.strerror}"
            ) from None
        self._contexts[protocol, first_root] = context
        return context


def roots_in(credential: str) -> list[str]:
    return _CERTIFICATE.findall(credential)[1:]


def identity_of(connection: ssl.SSLObject | ssl.SSLSocket) -> Identity:
    """The other side of a link whose handshake is done."""
    certificate: Any = connection.getpeercert()
    try:
        subject = dict(pair for part in certificate["subject"] for pair in part)
        fields = subject["organizationalUnitName"], subject["commonName"]
        return identity_from(*fields, certificate["serialNumber"])
    except (KeyError, TypeError):
        raise WrongPeer(_NO_ROLE) from None


def identity_from(role: str, name: str, serial: str) -> Identity:
    if role not in tuple(Role) or not name:
        raise WrongPeer(_NO_ROLE)
    return Identity(Role(role), name, serial)
