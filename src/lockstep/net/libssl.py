"""The few OpenSSL functions that `streams` calls, from the library that Python's `ssl` uses."""

import _ssl
import contextlib
import ctypes
from ctypes import c_char_p, c_int, c_long, c_ulong
from ctypes import c_void_p as ptr
from typing import Any

# These numbers are part of OpenSSL's binary interface, from 1.1.1 on.
BIO_CTRL_FLUSH = 11
BIO_C_DO_STATE_MACHINE = 101
BIO_C_GET_SSL = 110
BIO_C_SET_BUFF_SIZE = 117
SSL_CTRL_MODE = 33
SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER = 2
SSL_CTRL_SET_MIN_PROTO_VERSION = 123
SSL_FILETYPE_PEM = 1
SSL_VERIFY_PEER = 1
SSL_VERIFY_FAIL_IF_NO_PEER_CERT = 2
NID_COMMON_NAME = 13
NID_ORGANIZATIONAL_UNIT = 18

_SIGNATURES: dict[str, tuple[Any, ...]] = {  # The result, then the arguments.
    "ASN1_INTEGER_to_BN": (ptr, ptr, ptr),
    "BIO_ctrl": (c_long, ptr, c_int, c_long, ptr),
    "BIO_f_buffer": (ptr,),
    "BIO_free_all": (None, ptr),
    "BIO_new": (ptr, ptr),
    "BIO_new_mem_buf": (ptr, c_char_p, c_int),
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
    "PEM_read_bio_X509": (ptr, ptr, ptr, ptr, ptr),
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
}


def _load() -> Any:
    """None if Python has OpenSSL built in, and the system has none."""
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
