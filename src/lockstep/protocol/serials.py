"""The serial numbers of people's credentials, by which they are revoked.

They follow from the name, so that a state folder which was restored from a backup can revoke a
credential that it has forgotten.
"""

import hashlib
from collections.abc import Container

_DIGITS = 24  # Releases before 0.5.0 gave out 20 bytes, at first at random.


def serial_of(root: str, name: str, number: int) -> str:
    return f"4{_digest(f'{root} {name} {number}')[: _DIGITS - 1]}"  # Positive, in whole bytes.


def earlier_serials(name: str) -> str:
    """One entry for a list of revoked serials: it stands for the name's from earlier releases."""
    return _digest(name)[:40]


def is_revoked(name: str, serial: str, revoked: Container[str]) -> bool:
    return serial in revoked or (len(serial) != _DIGITS and earlier_serials(name) in revoked)


def _digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest().upper()
