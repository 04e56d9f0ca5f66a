"""Who may look. A browser cannot use a credential's file, so its owner signs a pass with it."""

import base64
import functools
import secrets
import time
from collections.abc import Collection

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec import Struct

from lockstep.errors import LockstepError
from lockstep.net.authority import read_identity
from lockstep.net.credentials import Credential, Role
from lockstep.protocol.serials import is_revoked

PASS_FORMAT = 1
DAYS_MAX = 366
_ECDSA = ec.ECDSA(hashes.SHA256())


class Denied(LockstepError):
    pass


class _Pass(Struct, array_like=True):
    format: int
    certificate: bytes
    expires_at: int
    signature: bytes


def sign(credential: Credential, days: float) -> str:
    """A pass only opens dashboards. It holds no key, so it cannot act on the cluster."""
    credential.client_context()  # Reports a bad file.
    pem = credential.path.read_bytes()
    key = serialization.load_pem_private_key(pem, None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    certificate = x509.load_pem_x509_certificate(pem).public_bytes(serialization.Encoding.DER)
    expires_at = int(time.time() + days * 86_400)
    signed = _Pass(PASS_FORMAT, certificate, expires_at, key.sign(_statement(expires_at), _ECDSA))
    return base64.urlsafe_b64encode(msgspec.msgpack.encode(signed)).decode().rstrip("=")


class Gate:
    def __init__(self, credential: Credential | None) -> None:
        """Without a credential there is no cluster, and only `own_pass` opens it."""
        self.own_pass = secrets.token_urlsafe(24)  # For whoever started this process.
        self.takes_links = credential is not None  # Those that users sign themselves.
        self._starter = read_identity(credential.path).name if credential else ""
        roots = credential.roots()[:1] if credential else []
        self._roots = [x509.load_pem_x509_certificate(each.encode()) for each in roots]
        self._verified = functools.lru_cache(1024)(self._verify)

    def admit(self, token: str, revoked: Collection[str]) -> str:
        """Returns the name of the user, if it is known."""
        if not token or not token.isascii():
            raise Denied("Open this page with a login link.")
        if secrets.compare_digest(token, self.own_pass):
            return self._starter
        user, serial, expires_at = self._verified(token)
        if is_revoked(user, serial, revoked):
            raise Denied("The credential behind this link has been revoked.")
        if time.time() > expires_at:
            raise Denied("This login link has expired.")
        return user

    def _verify(self, token: str) -> tuple[str, str, int]:
        try:
            [root] = self._roots
            found = msgspec.msgpack.decode(base64.urlsafe_b64decode(f"{token}=="), type=_Pass)
            certificate = x509.load_der_x509_certificate(found.certificate)
            certificate.verify_directly_issued_by(root)
            key = certificate.public_key()
            assert isinstance(key, ec.EllipticCurvePublicKey)
            key.verify(found.signature, _statement(found.expires_at), _ECDSA)
        except (
            ValueError,
            TypeError,
            msgspec.DecodeError,
            InvalidSignature,
            UnsupportedAlgorithm,
            x509.InvalidVersion,
        ):
            raise Denied("This login link is incomplete, or is not for this dashboard.") from None
        [role] = certificate.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATIONAL_UNIT_NAME)
        if found.format != PASS_FORMAT or role.value not in (Role.USER, Role.ADMIN):
            raise Denied("This login link was not made from a user's credential.")
        [name] = certificate.subject.get_attributes_for_oid(x509.NameOID.COMMON_NAME)
        number = certificate.serial_number
        serial = number.to_bytes((number.bit_length() + 7) // 8).hex().upper()
        return str(name.value), serial, found.expires_at


def _statement(expires_at: int) -> bytes:
    return b"lockstep dashboard pass %d until %d" % (PASS_FORMAT, expires_at)
