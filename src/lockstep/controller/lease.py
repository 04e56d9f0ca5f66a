"""Renews the leader's lease from a thread of its own, so that a long turn costs no failover."""

import asyncio
import logging
import threading
import time
from collections.abc import Callable

from lockstep import beats
from lockstep.controller.core.consensus.election import Election
from lockstep.controller.core.controller import TICK_S
from lockstep.controller.core.effects import Swap
from lockstep.ledger.interface import Ledger, Unavailable

log = logging.getLogger(__name__)


async def keep(election: Election, connect: Callable[[], Ledger], wake: Callable[[], None]) -> None:
    """Until it is cancelled. The election hears each outcome on the caller's thread."""
    home, stop = asyncio.get_running_loop(), threading.Event()

    def tell(swap: Swap, applied: bool) -> None:
        swap.then(applied, time.monotonic())
        wake()

    async def renew(ledger: Ledger, swap: Swap) -> None:
        try:
            home.call_soon_threadsafe(tell, swap, await ledger.swap(swap.expect, swap.put))
        except Unavailable as error:
            log.warning("the ledger did not renew the lease: %s", error)

    async def watch() -> None:
        ledger = connect()
        async with asyncio.TaskGroup() as group:  # A renewal that hangs must not hold up the next.
            pending: list[asyncio.Task[None]] = []
            while not stop.is_set():
                if swap := election.renewal(time.monotonic()):
                    pending = [each for each in pending if not each.done()]
                    pending.append(group.create_task(renew(ledger, swap)))
                await asyncio.sleep(beats.wait_s(TICK_S))
            for each in pending:
                each.cancel()
        await ledger.close()

    try:
        await asyncio.to_thread(lambda: asyncio.run(watch()))
    finally:
        stop.set()
