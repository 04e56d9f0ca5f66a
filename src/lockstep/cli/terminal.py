"""Lets a command stop in order when its terminal is closed."""

import errno
import os
import signal
from collections.abc import Callable

import click


def on_hang_up(stop: Callable[[], None]) -> None:
    """Calls `stop` once, although both the shell and the kernel send SIGHUP. Not under `nohup`."""
    pending = [stop]
    if signal.getsignal(signal.SIGHUP) is not signal.SIG_IGN:
        signal.signal(signal.SIGHUP, lambda *_: pending and pending.pop()())


def tell(text: str, nl: bool = True) -> None:
    """To stderr, or to nobody once its terminal is closed. That shows before any SIGHUP comes."""
    try:
        click.echo(text, nl=nl, err=True)
    except OSError as error:
        if error.errno != errno.EIO:
            raise
        with open(os.devnull, "wb") as nowhere:  # noqa: PTH123
            os.dup2(nowhere.fileno(), 2)  # Or the exit would fail over what is in the buffer.
