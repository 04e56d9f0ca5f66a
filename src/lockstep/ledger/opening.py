"""Ledgers by URL.

etcd://HOST:PORT,HOST:PORT,HOST:PORT[/NAMESPACE][?ca=FILE&cert=FILE&key=FILE&upkeep=on|off]
ledger://HOST:PORT      a `lockstep ledger` process
sqlite:FILE             the file itself
"""

import ssl
from pathlib import Path
from urllib.parse import parse_qsl

from lockstep.errors import LockstepError
from lockstep.ledger.interface import Ledger
from lockstep.net.credentials import Credential
from lockstep.net.tls import format_address, parse_address

_UPKEEP = {"on": True, "off": False, None: None}


def open_ledger(url: str, credential: Credential) -> Ledger:
    """`credential` is a controller's. The first call, not this one, reaches the ledger."""
    scheme, _, rest = url.partition(":")
    rest = rest.removeprefix("//")
    # Each kind loads on demand: a local cluster should not wait for aiohttp to import.
    if scheme == "sqlite" and rest:
        from lockstep.ledger.sqlite import SqliteLedger

        return SqliteLedger(Path(rest))
    if scheme == "ledger":
        from lockstep.ledger.service import ServedLedger

        return ServedLedger(parse_address(rest), credential)
    if scheme == "etcd":
        return _open_etcd(rest, credential)
    raise LockstepError(
        f"{url!r} is no ledger: write etcd://HOST:PORT,..., ledger://HOST:PORT or sqlite:FILE"
    )


def key_files(url: str) -> list[str]:
    """The private keys that the URL names."""
    options = parse_qsl(url.partition("?")[2])
    return [str(Path(file).absolute()) for name, file in options if name == "key"]


def _open_etcd(text: str, credential: Credential) -> Ledger:
    from lockstep.ledger.etcd import NAMESPACE, EtcdLedger

    place, _, query = text.partition("?")
    members, _, namespace = place.partition("/")
    endpoints = [format_address(*parse_address(each)) for each in members.split(",")]
    options = dict(parse_qsl(query, keep_blank_values=True))
    upkeep = options.pop("upkeep", None)
    if upkeep not in _UPKEEP or set(options) not in (set(), {"ca", "cert", "key"}):
        raise LockstepError(
            f"an etcd ledger takes upkeep=on or off, and all or none of ca, cert and key: {query}"
        )
    if options:
        try:
            # From Python 3.13 on, the default context refuses a root without a key usage.
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(options["ca"])
            context.load_cert_chain(options["cert"], options["key"])
        except OSError as error:
            files = ", ".join(options.values())
            raise LockstepError(f"cannot load etcd's TLS files ({files}): {error}") from None
    else:
        context = credential.ledger_context()
    return EtcdLedger(endpoints, context, namespace.strip("/") or NAMESPACE, _UPKEEP[upkeep])
