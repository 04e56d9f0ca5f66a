"""The receipts of results that may be published before this disk has a record that says so."""

from collections.abc import Callable
from pathlib import Path

from lockstep.file_system import FileSystem
from lockstep.protocol.record import RunRecord
from lockstep.protocol.result import Kept
from lockstep.protocol.vault import Cause, Done, Failed, Reply
from lockstep.vault.store.space import Space
from lockstep.vault.util import threads
from lockstep.vault.util.batch_pool import BatchPool
from lockstep.vault.util.files import Register, is_failing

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
        opened: RunRecord | None,
    ) -> None:
        """`opened` is the record that the disk had when this process began."""
        self._opened = opened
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

    def beyond(self, kept: RunRecord | None, is_sealing: bool = False) -> list[Kept]:
        """Those that a record on this disk has not made needless. `OSError` if it cannot tell."""
        published, attempt = (kept.published, kept.attempt) if kept else (-1, 0)
        # An earlier process's seals are needless once a later attempt has begun.
        are_past = is_sealing or (self._opened is not None and attempt > self._opened.generation)
        with self._reading:
            if self._seals is None:
                self._seals = self._load(are_past)
            return [
                s for s in self._seals if s.receipt.step > published and s.generation >= attempt
            ]

    def _load(self, are_past: bool) -> list[Kept]:
        try:
            return self._register.load(only_latest=True) or []
        except OSError as error:
            if not (are_past and is_failing(error)):
                raise
        self._register.erase()
        self._make_folder(self._folder)
        self._register.save([], twice=True)  # Or a power cut could bring an old file back.
        return []

    def _add_all(self, batch: list[_Sealing]) -> None:
        reply: Reply = Done()
        try:
            seals = self.beyond(batch[-1][0], is_sealing=True) + [seal for _, seal, _ in batch]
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
