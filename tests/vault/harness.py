"""Plays the agent to real vault processes."""

import contextlib
import io
import itertools
import queue
import random
import re
import socket
import subprocess
import sys
import threading
import zipfile
from concurrent.futures import Future
from pathlib import Path

import msgspec
import psutil
import xxhash

from lockstep.board import bytes_of
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.net.frames import Channel, Codec
from lockstep.net.vault_client import VaultClient
from lockstep.node.boards import shared_board
from lockstep.protocol import result
from lockstep.protocol import vault as v
from lockstep.protocol.arena import aligned
from lockstep.protocol.graph import Blob, digest_of
from lockstep.protocol.record import (
    Copy,
    Key,
    Kind,
    Member,
    Phase,
    Plan,
    RunRecord,
    RunSpec,
    SavedStep,
)
from tests import processes
from tests.waiting import eventually

PATIENCE_S = 60
RUN = "run-1"
FAULTY = Path(__file__).with_name("faulty_vault.py")
_revisions = itertools.count(1)


def zipped(files):
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as bundle:
        for name, data in files.items():
            bundle.writestr(zipfile.ZipInfo(name), data)
    return buffer.getvalue()


BUNDLE = zipped({"main.py": "print(1)", "data/input": "x" * 100_000})
BUNDLE_DIGEST = xxhash.xxh3_128_digest(BUNDLE)


def record(published=-1, generation=1, nodes=(), run=RUN, bundle=BUNDLE_DIGEST, **fields):
    """A run that has saved one step more than it has published, and is kept by `nodes`."""
    saved = published + 1 if published >= 0 else -1
    names = tuple(node.name for node in nodes)
    usual = {
        "id": run,
        "user": "ada",
        "submitted_at": 0.0,
        "spec": RunSpec(name="test", bundle=bundle, partitions=64, steps=1_000_000),
        "phase": Phase.RUNNING,
        "revision": next(_revisions),
        "generation": generation,
        "attempt": generation,
        "saved": saved,
        "published": published,
        "released": published,
        "live": (SavedStep(saved, generation, b""),) if saved >= 0 else (),
        "eras": ((0, generation),),
        "keepers": names,
        "archives": names,
        "plan": Plan(members=tuple(node.member for node in nodes)),
    }
    return RunRecord(**usual | fields)


def key(step, partition=0, generation=1, kind=Kind.PIECE, run=RUN):
    return Key(run, step, kind, partition, generation)


def noise(nbytes, seed=0):
    return random.Random(seed).randbytes(nbytes)


def packed_result(step, generation=1, nbytes=100):
    line = b"%d %d" % (step, generation)
    return result.pack(result.Result(step, b"", b"", line, {"f": noise(nbytes, step)}))


def copy_of(name, blobs):
    nbytes = sum(aligned(blob.nbytes) for blob in blobs.values())
    return Copy(name, digest_of(name.step, name.partition, blobs), nbytes)


def until(condition):
    return eventually(condition, PATIENCE_S, every_s=0.02)


def bytes_read(process):
    return int(Path(f"/proc/{process}/io").read_text().split()[1])


def flip(folder, needle):
    """Changes one byte wherever `needle` lies under `folder`."""
    hits = 0
    for path in [each for each in folder.rglob("*") if each.is_file()]:
        # Its vault may be at work, so a file may go, and no other byte is written back.
        with contextlib.suppress(FileNotFoundError):
            for found in re.finditer(re.escape(needle), path.read_bytes()):
                with path.open("r+b") as file:
                    file.seek(found.start())
                    hits += file.write(bytes([needle[0] ^ 1]))
    assert hits


class Node:
    def __init__(self, lab, name, launcher):
        self.lab, self.name, self.launcher = lab, name, launcher
        self.folder = lab.folder / name
        self.credential = lab.authority.issue(Role.NODE, name)
        self.board = shared_board(0)
        # Bound, but not listening, so that the kernel gives nobody the port during a restart.
        self.placeholder = socket.socket()
        self.placeholder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.placeholder.bind(("127.0.0.1", 0))
        self.port = self.placeholder.getsockname()[1]
        self.process = None

    def launch(self, **options):
        ours, theirs = socket.socketpair()
        fds = theirs.fileno(), self.board.source.arena_fd
        arguments = fds[0], self.folder, self.credential, "127.0.0.1", self.port, self.name
        with theirs:
            command = [*self.launcher, *map(str, arguments)]
            self.process = subprocess.Popen(command, pass_fds=fds, **options)
        self.channel = Channel(ours, Codec(v.FromVault))

    def start(self):
        self.launch()
        self.opened = self.channel.receive()
        self.port, self.disk = self.opened.port, self.opened.disk
        self.member = Member(self.name, self.name, 1, "127.0.0.1", 0, self.port)
        self.arrived = queue.SimpleQueue()
        self._waiting = {}
        self._tickets = itertools.count()
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()
        return self

    def kill(self):
        self.process.kill()
        self.process.wait()
        if hasattr(self, "_reader"):
            self._reader.join()
        self.channel.close()

    def freeze(self):
        """Returns once no thread of it runs."""
        processes.freeze([psutil.Process(self.process.pid)])

    def restart(self):
        self.kill()
        return self.start()

    def ask(self, request):
        ticket, future = next(self._tickets), Future()
        self._waiting[ticket] = future, request
        # Some tests put the vault in a namespace, from where it cannot open this process's files.
        source = msgspec.structs.replace(self.board.source, agent="self")
        self.channel.send(v.Ask(ticket, request, source))
        return future

    def call(self, request):
        return self.ask(request).result(PATIENCE_S)

    def do(self, *requests):
        for future in [self.ask(request) for request in requests]:
            assert future.result(PATIENCE_S) == v.Done()

    def keep(self, *arguments, **fields):
        self.do(v.KeepRecord(record(*arguments, **fields)))

    def room(self, nbytes):
        blob = Blob(b"b", -1, 0, nbytes)
        assert self.board.make_room([blob])
        return blob

    def blobs(self, **blocks):
        made = {}
        for name, data in blocks.items():
            made[name] = self.room(len(data))
            made[name].digest = xxhash.xxh3_128_digest(data)
            bytes_of(made[name])[:] = data
        return made

    def write(self, name, **blocks):
        blobs = self.blobs(**blocks)
        self.do(v.Write(name, blobs))
        return copy_of(name, blobs)

    def write_result(self, step, generation=1, nbytes=100):
        name = key(step, 0, generation, Kind.RESULT)
        return self.write(name, result=packed_result(step, generation, nbytes))

    def load(self, copy):
        """The blocks, or the failure."""
        extent = self.room(copy.nbytes)
        reply = self.call(v.Load(copy, extent.offset))
        if not isinstance(reply, v.Read):
            return reply
        assert copy_of(copy.key, reply.blobs) == copy
        blobs = reply.blobs.items()
        assert all(b.offset + b.nbytes <= extent.offset + copy.nbytes for _, b in blobs)
        return {
            n: bytes(bytes_of(extent)[b.offset - extent.offset :][: b.nbytes]) for n, b in blobs
        }

    def survey(self, generation=1, run=RUN):
        reply = self.call(v.SurveyCopies(run, generation))
        return set(reply.copies), reply.damaged or reply.unreadable

    def client(self, name="ada", role=Role.USER):
        return VaultClient(self.lab.credential(name, role), self.member, PATIENCE_S)

    def segments(self):
        return sorted(self.folder.rglob("*.segment"))

    def fault(self, name):
        """The file that switches on one of the faults in faulty_vault.py."""
        return self.folder.with_name(f"{self.name}.{name}")

    def _read(self):
        with contextlib.suppress(OSError):
            while True:
                match self.channel.receive():
                    case v.Answer(ticket, reply):
                        self._waiting.pop(ticket)[0].set_result(reply)
                    case v.Arrived(copy):
                        self.arrived.put(copy)
                    case v.DiskChanged(disk):
                        self.disk = disk


class Lab(contextlib.AbstractContextManager):
    def __init__(self, folder):
        self.folder = folder
        self.authority = Authority(folder / "authority")
        self.nodes = []

    def node(self, name=None, faulty=False, prefix=(), start=True):
        program = [str(FAULTY)] if faulty else ["-m", "lockstep.vault"]
        node = Node(self, name or f"n{len(self.nodes)}", [*prefix, sys.executable, *program])
        self.nodes.append(node)
        return node.start() if start else node

    def credential(self, name="ada", role=Role.USER):
        path = self.authority.path(role, name)
        return Credential(path if path.exists() else self.authority.issue(role, name))

    def file(self, name, data):
        (self.folder / name).write_bytes(data)
        return self.folder / name

    def __exit__(self, *_):
        for node in self.nodes:
            node.placeholder.close()
            node.kill()
