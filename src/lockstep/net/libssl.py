"""OpenSSL without the `ssl` module, for `streams`: its functions, contexts and certificates."""

import _ssl
import contextlib
import ctypes
import functools
import os
import ssl
from ctypes import c_char_p, c_int, c_long, c_ulong
from ctypes import c_void_p as ptr
from pathlib import Path
from typing import Any

from lockstep.errors import LockstepError
from lockstep.net.credentials import Identity, identity_from

# These numbers are part of OpenSSL's binary interface, from 1.1.1 on.
BIO_CTRL_FLUSH = 11
BIO_C_DO_STATE_MACHINE = 101
BIO_C_GET_SSL = 110
BIO_C_SET_BUFF_SIZE = 117
_SSL_CTRL_MODE = 33
_SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER = 2
_SSL_CTRL_SET_MIN_PROTO_VERSION = 123
_SSL_FILETYPE_PEM = 1
_SSL_VERIFY_PEER = 1
_SSL_VERIFY_FAIL_IF_NO_PEER_CERT = 2
_NID_COMMON_NAME = 13
_NID_ORGANIZATIONAL_UNIT = 18

_VERIFY_MODES = {ssl.CERT_REQUIRED: _SSL_VERIFY_PEER | _SSL_VERIFY_FAIL_IF_NO_PEER_CERT}

_SIGNATURES: dict[str, tuple[Any, ...]] = {  # The result, then the arguments.
    "ASN1_INTEGER_to_BN": (ptr, ptr, ptr),
    "BIO_ctrl": (c_long, ptr, c_int, c_long, ptr),
    "BIO_f_buffer": (ptr,),
    "BIO_free_all": (None, ptr),
    "BIO_new": (ptr, ptr),
    "BIO_new_socket": (ptr, c_int, c_int),
    "BIO_new_ssl": (ptr, ptr, c_int),
    "BIO_push": (ptr, ptr, ptr),
    "BIO_read": (c_int, ptr, ptr, c_int),
    "BIO_write": (c_int, ptr, ptr, c_int),
    "BN_bn2bin": (c_int, ptr, ptr),
    "BN_free": (None, ptr),
    "BN_num_bits": (c_int, ptr),
    "ERR_clear_error": (None,),
    "ERR_peek_last_error": (c_ulong,),
    "ERR_reason_error_string": (c_char_p, c_ulong),
    "OPENSSL_sk_value": (ptr, ptr, c_int),
    "SSL_CTX_ctrl": (c_long, ptr, c_int, c_long, ptr),
    "SSL_CTX_get_cert_store": (ptr, ptr),
    "SSL_CTX_new": (ptr, ptr),
    "SSL_CTX_set_num_tickets": (c_int, ptr, ctypes.c_size_t),
    "SSL_CTX_set_quiet_shutdown": (None, ptr, c_int),
    "SSL_CTX_set_verify": (None, ptr, c_int, ptr),
    "SSL_CTX_use_PrivateKey_file": (c_int, ptr, c_char_p, c_int),
    "SSL_CTX_use_certificate_chain_file": (c_int, ptr, c_char_p),
    "SSL_get0_verified_chain": (ptr, ptr),
    "SSL_key_update": (c_int, ptr, c_int),
    "TLS_method": (ptr,),
    "X509_NAME_get_text_by_NID": (c_int, ptr, c_int, ptr, c_int),
    "X509_STORE_add_cert": (c_int, ptr, ptr),
    "X509_free": (None, ptr),
    "X509_get0_serialNumber": (ptr, ptr),
    "X509_get_subject_name": (ptr, ptr),
    "d2i_X509": (ptr, ptr, ptr, c_long),
}


def _load() -> Any:
    """The library that `ssl` uses. If Python has it built in, the system's, or else None."""
    for name in filter(None, (getattr(_ssl, "__file__", None), "libssl.so.3", "libssl.so.1.1")):
        with contextlib.suppress(OSError, AttributeError):
            library = ctypes.CDLL(name, use_errno=True)  # Every call gives up the GIL.
            for symbol, (result, *arguments) in _SIGNATURES.items():
                function = getattr(library, symbol)
                function.restype, function.argtypes = result, arguments
            return library
    return None


lib = _load()


def take_error() -> str:
    """Why this thread's last call failed, or "" if the reason is in `errno`."""
    code = lib.ERR_peek_last_error()
    lib.ERR_clear_error()
    return (lib.ERR_reason_error_string(code) or b"").decode() if code else ""


@functools.cache
def copy_context(model: ssl.SSLContext, credential: Path) -> int:
    """An `SSL_CTX` that makes the demands of `model`, and shows the certificate in `credential`."""
    context: int = lib.SSL_CTX_new(lib.TLS_method())
    path = os.fsencode(credential)
    if not (
        context
        and lib.SSL_CTX_ctrl(context, _SSL_CTRL_SET_MIN_PROTO_VERSION, model.minimum_version, None)
        and lib.SSL_CTX_use_certificate_chain_file(context, path)
        and lib.SSL_CTX_use_PrivateKey_file(context, path, _SSL_FILETYPE_PEM)
        and all(_trust(context, root) for root in model.get_ca_certs(binary_form=True))
    ):
        raise LockstepError(f"OpenSSL cannot use the credential {credential}: {take_error()}")
    lib.SSL_CTX_set_verify(context, _VERIFY_MODES[model.verify_mode], None)
    lib.SSL_CTX_set_num_tickets(context, model.num_tickets)
    # After a signal, the rest of a write may come from a copy of its bytes.
    lib.SSL_CTX_ctrl(context, _SSL_CTRL_MODE, _SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER, None)
    lib.SSL_CTX_set_quiet_shutdown(context, True)  # Closing must never wait for the other side.
    return context


def identity_of(session: ptr) -> Identity:
    """The other side of an `SSL` whose handshake is done."""
    certificate = lib.OPENSSL_sk_value(lib.SSL_get0_verified_chain(session), 0)
    if not certificate:
        raise ConnectionResetError("the other side has no valid certificate")
    role = _subject(certificate, _NID_ORGANIZATIONAL_UNIT)
    return identity_from(role, _subject(certificate, _NID_COMMON_NAME), _serial(certificate))


def _trust(context: int, der: bytes) -> bool:
    root = lib.d2i_X509(None, ctypes.byref(c_char_p(der)), len(der))
    trusted = root and lib.X509_STORE_add_cert(lib.SSL_CTX_get_cert_store(context), root)
    lib.X509_free(root)
    return bool(trusted)


def _subject(certificate: int, field: int) -> str:
    text = ctypes.create_string_buffer(1024)
    lib.X509_NAME_get_text_by_NID(lib.X509_get_subject_name(certificate), field, text, len(text))
    return text.value.decode(errors="replace")


def _serial(certificate: int) -> str:
    number = lib.ASN1_INTEGER_to_BN(lib.X509_get0_serialNumber(certificate), None)
    digits = ctypes.create_string_buffer((lib.BN_num_bits(number) + 7) // 8)
    lib.BN_bn2bin(number, digits)
    lib.BN_free(number)
    return digits.raw.hex().upper()
