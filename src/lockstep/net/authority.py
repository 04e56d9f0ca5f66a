"""A cluster's certificate authority: a folder of private files."""

import contextlib
import datetime
import ipaddress
import itertools
import re
import secrets
from collections.abc import Collection
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from lockstep.durable import write_private
from lockstep.errors import LockstepError
from lockstep.net.credentials import PEOPLE, Identity, Role
from lockstep.protocol.serials import serial_of

NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.@-]{0,63}")
_SERIAL = re.compile(r"[0-9A-F]{2,40}")

# No clock, however wrong, may lock a machine out. Credentials end by revocation.
_SINCE = datetime.datetime(1950, 1, 1, tzinfo=datetime.UTC)
_UNTIL = datetime.datetime(9999, 12, 31, 23, 59, 59, tzinfo=datetime.UTC)


class Authority:
    """Makes the authority in `folder`, or opens the one that is there."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._members = _Root(folder / "root-members.pem")
        self._ledger = _Root(folder / "root-ledger.pem")

    def path(self, role: Role, name: str) -> Path:
        if not NAME.fullmatch(name):
            raise LockstepError(
                f"{name!r} cannot be a name: use up to 64 letters, digits and '._@-'"
            )
        return self.folder / f"{role}-{name}.pem"

    def issue(self, role: Role, name: str, host: str | None = None) -> Path:
        """The credential of that role and name, made on first use.

        Only etcd's members check a `host`. Their credential is made anew when it changes.
        """
        path = self.path(role, name)
        hosts = x509.SubjectAlternativeName([_alternative_name(host)]) if host else None
        with contextlib.suppress(FileNotFoundError, ValueError):  # Cut short by a power loss.
            known = x509.load_pem_x509_certificate(path.read_bytes()).extensions
            if hosts is None or any(extension.value == hosts for extension in known):
                return path
        root = self._ledger if role in (Role.CONTROLLER, Role.ETCD) else self._members
        key = ec.generate_private_key(ec.SECP256R1())
        issuer = root.certificate.subject
        usage = [ExtendedKeyUsageOID.CLIENT_AUTH, ExtendedKeyUsageOID.SERVER_AUTH]
        serial = int(self.next_serial(name), 16) if role in PEOPLE else None
        draft = _draft(_subject(role, name), key, issuer, root.key, is_root=False, serial=serial)
        draft = draft.add_extension(x509.ExtendedKeyUsage(usage), critical=False)
        if hosts is not None:
            draft = draft.add_extension(hosts, critical=False)
        own = draft.sign(root.key, hashes.SHA256())
        chain = own, self._members.certificate, self._ledger.certificate
        content = _key_pem(key) + b"".join(map(_pem, chain))
        # A thousand syncs would slow a start, and a node's lost file is simply made again.
        write_private(path, content, durable=role is not Role.NODE)
        return path

    def issued(self, role: Role) -> list[Identity]:
        return [read_identity(path) for path in sorted(self.folder.glob(f"{role}-*.pem"))]

    def people(self) -> list[Identity]:
        return [each for role in PEOPLE for each in self.issued(role)]

    def next_serial(self, name: str) -> str:
        """A person's first serial that is not revoked."""
        root, revoked = self._members.certificate.fingerprint(hashes.SHA256()).hex(), self.revoked()
        serials = (serial_of(root, name, number) for number in itertools.count())
        return next(serial for serial in serials if serial not in revoked)

    def revoke(self, serials: Collection[str]) -> None:
        """Frees their names for new credentials. Only a leader can stop them from working."""
        for identity in self.people():
            if identity.is_revoked(serials):
                path = self.path(identity.role, identity.name)
                write_private(self.folder / f"revoked-{identity.serial}.pem", path.read_bytes())
                path.unlink()
        for serial in filter(_SERIAL.fullmatch, set(serials) - self.revoked()):
            write_private(self.folder / f"revoked-{serial}.serial", b"")

    def revoked(self) -> set[str]:
        return {path.stem.removeprefix("revoked-") for path in self.folder.glob("revoked-*")}

    def retired(self) -> list[Identity]:
        return [read_identity(path) for path in sorted(self.folder.glob("revoked-*.pem"))]


def read_identity(credential: Path) -> Identity:
    certificate = x509.load_pem_x509_certificate(credential.read_bytes())
    subject = {each.oid: str(each.value) for each in certificate.subject}
    digits = f"{certificate.serial_number:X}"
    return Identity(
        Role(subject[NameOID.ORGANIZATIONAL_UNIT_NAME]),
        subject[NameOID.COMMON_NAME],
        "0" * (len(digits) % 2) + digits,  # Whole bytes, as `ssl` shows it.
    )


class _Root:
    def __init__(self, path: Path) -> None:
        if not path.exists():
            key = ec.generate_private_key(ec.SECP256R1())
            name = _subject("root", f"Lockstep {path.stem} {secrets.token_hex(8)}")
            certificate = _draft(name, key, name, key, is_root=True).sign(key, hashes.SHA256())
            with contextlib.suppress(FileExistsError):  # Another process made it first.
                write_private(path, _key_pem(key) + _pem(certificate), replace=False)
        content = path.read_bytes()
        try:
            self.certificate = x509.load_pem_x509_certificate(content)
            loaded = serialization.load_pem_private_key(content, None)
        except ValueError:
            raise LockstepError(f"the cluster's root key {path} is damaged") from None
        assert isinstance(loaded, ec.EllipticCurvePrivateKey)
        self.key = loaded


def _draft(
    subject: x509.Name,
    key: ec.EllipticCurvePrivateKey,
    issuer: x509.Name,
    issuer_key: ec.EllipticCurvePrivateKey,
    is_root: bool,
    serial: int | None = None,
) -> x509.CertificateBuilder:
    public, serial = key.public_key(), serial or x509.random_serial_number()
    signer = x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key())
    return (
        x509.CertificateBuilder(issuer, subject, public, serial)
        .not_valid_before(_SINCE)
        .not_valid_after(_UNTIL)
        .add_extension(x509.BasicConstraints(is_root, 0 if is_root else None), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public), critical=False)
        .add_extension(signer, critical=False)
    )


def _subject(unit: str, name: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, str(unit)),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
        ]
    )


def _alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _pem(certificate: x509.Certificate) -> bytes:
    return certificate.public_bytes(serialization.Encoding.PEM)


def _key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
