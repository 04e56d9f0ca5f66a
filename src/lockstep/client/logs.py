"""Reads the logs that each node keeps of a run, which `protocol.bulk.LOGS` names."""

import logging
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path
from urllib.parse import quote, unquote

from lockstep.client.leader import Leader, warn_of_wait
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Member
from lockstep.words import few

_POLL_S = 0.5
_NODE_TIMEOUT_S = 3.0


def read_log(leader: Leader, run: str, log: str, follow: bool) -> Iterator[tuple[str, bytes]]:
    """Runs of whole lines, each with its node's name. To `follow`, until the run stops."""
    reader = LogReader(leader, run, log)
    yield from reader.read(follow)
    _warn_of(reader.silent, run)


def save_logs(leader: Leader, run: str, logs: Iterable[str], folder: Path) -> None:
    silent: set[str] = set()
    for log in logs:
        (reader := LogReader(leader, run, log)).save(folder)
        silent |= reader.silent
    _warn_of(silent, run)


def _warn_of(silent: set[str], run: str) -> None:
    if silent:
        logging.getLogger(__name__).warning(
            "%s did not answer, so anything logged there for run %s is left out.",
            few(sorted(silent)),
            run,
        )


class LogReader:
    def __init__(self, leader: Leader, run: str, log: str) -> None:
        self.silent: set[str] = set()  # Nodes whose part, if they have one, could not be read.
        self._leader, self._run, self._log = leader, run, log
        self._offsets: Counter[str] = Counter()
        self._rests: dict[str, bytes] = {}

    def read(self, follow: bool = False) -> Iterator[tuple[str, bytes]]:
        leader = self._leader
        while True:
            record = leader.ask(Inspect(self._run)).record
            self.silent |= record.plan.workers.union(record.plan.away)  # Some may not be listed.
            leader = leader.patient(warn_of_wait) if follow else leader
            for node in leader.survey().nodes:
                yield from self._read_node(node.member)
            if record.phase.stopped or not follow:
                break
            time.sleep(_POLL_S)
        yield from ((name, rest + b"\n") for name, rest in self._rests.items() if rest)

    def read_whole_lines(self) -> Iterator[tuple[str, bytes]]:
        """What is new since the last call. A line that is not finished waits for a later one."""
        for node in self._leader.survey().nodes:
            yield from self._read_node(node.member)

    def save(self, folder: Path) -> None:
        """Writes a file for each node, for `saved_logs`."""
        (folder / self._log).mkdir(parents=True, exist_ok=True)
        begun = set()
        for name, lines in self.read():
            with (folder / self._log / quote(name, "")).open("ab" if name in begun else "wb") as f:
                f.write(lines)
            begun.add(name)

    def _read_node(self, member: Member) -> Iterator[tuple[str, bytes]]:
        name = member.name
        if not member.host:
            self.silent.add(name)
            return
        try:
            with VaultClient(self._leader.access.credential, member, _NODE_TIMEOUT_S) as vault:
                while (part := vault.read_log(self._run, self._log, self._offsets[name])).data:
                    rest = self._rests.get(name, b"") if part.offset == self._offsets[name] else b""
                    lines, newline, self._rests[name] = (rest + part.data).rpartition(b"\n")
                    self._offsets[name] = part.end
                    if newline:
                        yield name, lines + newline
            self.silent.discard(name)
        except Unavailable:
            self.silent.discard(name)  # It never worked for this run.
        except OSError:
            self.silent.add(name)


def saved_logs(folder: Path, log: str) -> dict[str, Path]:
    return {unquote(path.name): path for path in sorted((folder / log).glob("*"))}
