"""The receipts of results that may be published before this disk has a record that says so."""

import contextlib
from collections.abc import Callable
from pathlib import Path

from lockstep.file_system import FileSystem
from lockstep.protocol.record import RunRecord
from lockstep.protocol.result import Kept
from lockstep.protocol.vault import Cause, Done, Failed, Reply
from lockstep.vault.store.space import Space
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import BatchPool
from lockstep.vault.util.files import Register

_Sealing = tuple[RunRecord | None, Kept, Callable[[Reply], None]]


class Seals:
    """Of one run. It answers from memory, so a node that has stayed up never misses one."""

    def __init__(
        self,
        fs: FileSystem,
        run: str,
        folder: Path,
        make_folder: Callable[[Path], None],
        space: Space,
    ) -> None:
        self._run = run
        self._folder = folder
        self._make_folder = make_folder
        self._space = space
        self._register: Register[list[Kept]] = Register(fs, folder / "seals", list[Kept])
        self._reading = threads.lock()
        self._seals: list[Kept] | None = None
        self._is_placed = False
        self._adding: BatchPool[_Sealing] = BatchPool(self._add_all)

    def add(self, kept: RunRecord | None, seal: Kept, respond: Callable[[Reply], None]) -> None:
        self._adding.put((kept, seal, respond))

    def beyond(self, kept: RunRecord | None) -> list[Kept]:
        """Those that a record on this disk has not made needless."""
        with self._reading:
            if self._seals is None:
                self._seals = []
                with contextlib.suppress(OSError):  # After a restart, a lack proves nothing.
                    self._seals = self._register.load() or []
            published, attempt = (kept.published, kept.attempt) if kept else (-1, 0)
            return [
                s for s in self._seals if s.receipt.step > published and s.generation >= attempt
            ]

    def _add_all(self, batch: list[_Sealing]) -> None:
        seals = self.beyond(batch[-1][0]) + [seal for _, seal, _ in batch]
        reply: Reply = Done()
        try:
            self._space.insist(self._run, lambda: self._save(seals))
        except OSError as error:
            reply = Failed(Cause.DAMAGED, str(error))
        for _, _, respond in batch:
            respond(reply)

    def _save(self, seals: list[Kept]) -> None:
        if not self._is_placed:
            self._make_folder(self._folder)
            self._is_placed = True
        self._register.save(seals)
        self._seals = seals
