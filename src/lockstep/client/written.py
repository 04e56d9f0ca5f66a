"""Brings the files that a result only names, from several of their homes at once."""

import contextlib
import functools
import itertools
import threading
from collections.abc import Callable
from concurrent import futures

from lockstep.client import gaps
from lockstep.client.feed import TICK_S
from lockstep.client.kept import Patience, Stopped
from lockstep.client.lanes import LANES
from lockstep.client.leader import Leader
from lockstep.client.links import LinkFailed, Links
from lockstep.output.joining import Joining
from lockstep.protocol import homes
from lockstep.protocol.bulk import Chunk, Damaged
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Key, Kind, RunRecord
from lockstep.words import few


class Files:
    """A copy that cannot be had withholds no other file, and no result. Close it after use."""

    def __init__(self, leader: Leader, run: str, go_on: Callable[[str], bool]) -> None:
        """`go_on` is asked often, and told what the download waits for."""
        self._leader = leader
        self._run = run
        self._go_on = go_on
        self._lanes = [Links(leader, share=LANES) for _ in range(LANES)]
        self._failed: set[str] = set()  # Their last link did, so they are asked last.
        self._patience = Patience()

    def close(self) -> None:
        for links in self._lanes:
            links.close()

    def fill(self, joining: Joining) -> str:
        """A `joining.Fill`."""
        (patience := self._patience).begin()
        while True:
            record, before = self._leader.ask(Inspect(self._run)).record, len(joining.lacking)
            silent = self._round(record, joining, patience.timeout_s)
            if not joining.lacking:
                return ""
            what = f"a part of {few(sorted(joining.incomplete))}"
            trouble = gaps.absence(what, sorted(silent))
            if patience.gives_up(len(joining.lacking) < before, silent):
                return trouble
            trouble = trouble if silent else f"looking for {what}"
            patience.pause(functools.partial(self._ask, trouble))

    def _ask(self, trouble: str) -> None:
        if not self._go_on(trouble):
            raise Stopped

    def _round(self, record: RunRecord, joining: Joining, timeout_s: float) -> set[str]:
        """Asks every node that may have a copy once. Returns those that did not answer."""
        silent, ended = set[str](), threading.Event()
        keys = [record.key(Kind.WRITTEN, joining.step, each) for each in sorted(joining.lacking)]
        pairs = [[*its] for _, its in itertools.groupby(keys, lambda k: homes.homes_of(record, k))]

        def unless_ended(chunk: Chunk) -> Chunk:
            if ended.is_set():
                raise Stopped
            return chunk

        def get(links: Links, name: str, keys: list[Key]) -> None:
            try:
                for manifest, chunks in links.read(record.plan.member[name], keys, timeout_s):
                    with contextlib.suppress(Damaged):
                        joining.add(manifest, map(unless_ended, chunks))
            except LinkFailed:
                silent.add(name)
            else:
                self._failed.discard(name)
                self._patience.awaited.discard(name)

        def work(links: Links, lane: list[list[Key]]) -> None:
            for keys in lane:
                own = homes.homes_of(record, keys[0])
                for name in sorted(homes.sources(record, keys[0]), key=self._failed.__contains__):
                    left = [key for key in keys if key.partition in joining.lacking]
                    if not left or ended.is_set():
                        break
                    if name in self._patience.awaited and name not in own:
                        silent.add(name)
                    elif name in record.plan.member and name not in silent:
                        get(links, name, left)

        with futures.ThreadPoolExecutor(LANES) as pool, contextlib.ExitStack() as stack:
            stack.callback(ended.set)
            lanes = zip(self._lanes, (pairs[at::LANES] for at in range(LANES)), strict=True)
            works = [pool.submit(work, links, lane) for links, lane in lanes if lane]
            while futures.wait(works, TICK_S).not_done:
                self._ask("")
        for each in works:
            each.result()
        self._failed |= silent
        return silent
