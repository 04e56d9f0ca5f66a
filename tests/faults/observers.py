"""Watch a cluster from outside, and write what they see into a history."""

import asyncio
import contextlib
import json
import threading
import time
from pathlib import Path

import msgspec
import psutil
import xxhash

from lockstep.controller.checked_ledger import unwrap
from lockstep.controller.core.runs.stored import RUNS_PREFIX, read_record
from lockstep.errors import LockstepError, RunFailed
from lockstep.ledger.interface import Unavailable
from lockstep.ledger.opening import open_ledger
from lockstep.protocol.record import Phase, Term
from tests.faults import disks
from tests.promises import history as h

_BOOTED_AT = time.time() - time.monotonic()
_WINDOW_S = 0.02
_WORKING_NS = 2_000_000


def now():
    """Unix time, as it would be if nobody set the clock."""
    return _BOOTED_AT + time.monotonic()


class Observers(contextlib.AbstractContextManager):
    """Repeats each `look` on a thread of its own. An error in one is raised by `check`."""

    def __init__(self):
        self._over = threading.Event()
        self._errors = []

    def repeat(self, look, every_s):
        def loop():
            try:
                while not self._over.wait(every_s):
                    look()
            except BaseException as error:
                self._errors.append(error)

        threading.Thread(target=loop, daemon=True).start()

    def check(self):
        if self._errors:
            raise self._errors[0]

    def __exit__(self, *_):
        self._over.set()


class NodeWatch:
    """One node's copies, its running threads, and the tasks that it has finished."""

    def __init__(self, name, machine, cores, disk, note):
        self.name, self.machine, self.cores, self.disk = name, machine, cores, disk
        self.lock = threading.RLock()  # Whoever damages the disk holds it.
        self._note = note
        self._stored = set()
        self._read_to = {}

    def forget(self):
        self._stored.clear()
        self._read_to.clear()

    def look_at_copies(self):
        with self.lock:
            manifests = {each.manifest.key: each.manifest for each in disks.copies(self.disk)}
            for key in manifests.keys() - self._stored:
                piece = (key.run, key.step, key.partition, key.generation)
                digest = manifests[key].copy.digest.hex()
                self._note(h.Stored(now(), *piece, self.machine, self.name, digest))
                self._stored.add(key)
            return set(manifests)

    def look_at_tasks(self, published=lambda run, at: -1):
        """Work on a step that was already published is that of a discarded attempt."""
        with self.lock, contextlib.suppress(FileNotFoundError):
            for path in self.disk.glob("runs/*/logs/trace.log"):
                with path.open("rb") as file:
                    file.seek(self._read_to.setdefault(path, 0))
                    lines = file.read().rpartition(b"\n")[0].splitlines()
                self._read_to[path] += sum(len(line) + 1 for line in lines)
                run = path.parents[1].name
                for line in lines:
                    with contextlib.suppress(ValueError):  # A crash can tear a log.
                        name, side, step, partition, _, began, wall_s = json.loads(line)
                        if name != "unfold" and step > published(run, began):
                            own = step if partition >= 0 else None
                            self._note(h.Worked(began + wall_s, self.name, run, side, own))

    def look_at_threads(self):
        """Counts the threads that never slept in one short window, and used a CPU in it.

        One glance would also count a worker that has replied and has yet to go to sleep. A look
        can take long, so all CPU times are read between the two looks at the threads' states.
        """
        sleeps = {thread: _sleeps(thread) for thread in self._worker_threads()}
        before = {thread: _cpu_ns(thread) for thread in sleeps if sleeps[thread] is not None}
        time.sleep(_WINDOW_S)
        used = {thread: _cpu_ns(thread) - cpu_ns for thread, cpu_ns in before.items()}
        running = {
            thread: cpu_ns
            for thread, cpu_ns in used.items()
            if cpu_ns >= _WORKING_NS and _sleeps(thread) == sleeps[thread]
        }
        if running:
            which = f": {_describe(running)}" if len(running) > self.cores else ""
            self._note(h.Running(now(), self.name, self.cores, len(running), which))

    def workers(self):
        """Found by their folder, so orphans count too. The agent's child only forks them."""
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError, psutil.Error, AttributeError):
                here = (process / "cwd").readlink().is_relative_to(self.disk)
                if here and "node" not in psutil.Process(int(process.name)).parent().cmdline():
                    yield int(process.name)

    def _worker_threads(self):
        for pid in self.workers():
            with contextlib.suppress(OSError):
                yield from Path(f"/proc/{pid}/task").iterdir()


def _sleeps(thread):
    """For a runnable thread: how often it has slept."""
    with contextlib.suppress(OSError):
        status = dict(line.split(":", 1) for line in (thread / "status").read_text().splitlines())
        if status["State"].split()[0] == "R" and "VmSize" in status:  # Else it is exiting.
            return status["voluntary_ctxt_switches"]
    return None


def _cpu_ns(thread):
    with contextlib.suppress(OSError):  # It has ended.
        return int((thread / "schedstat").read_text().split()[0])
    return 0


def _describe(running):
    """A worker's or a launcher's parent is the fork server, and a rank's is its launcher."""
    words = []
    for thread, cpu_ns in running.items():
        line = [int(thread.parts[2])]
        with contextlib.suppress(psutil.Error):
            line += [each.pid for each in psutil.Process(line[0]).parents()]
        words.append(f"thread {thread.name} for {cpu_ns / 1e6:.1f} ms, below the processes {line}")
    return "; ".join(words)


class LedgerWatch:
    """Reads the ledger itself, so that it need not believe any controller."""

    def __init__(self, url, credential, run, note):
        self.record = None
        self.published = -1
        self.epoch = 0
        self.running_at = 0.0  # When the run had last not failed.
        self.witnesses = []  # The disks to ask as well, once the ledger may have forgotten.
        self.ruined = False  # The trial has destroyed a disk's copies.
        self.rotten = False  # The trial has damaged a value, and no leader has rebuilt it yet.
        self.retracted = -1  # The last step whose result the trial has let the run replace.
        self._run, self._note = run, note
        self._loop = asyncio.new_event_loop()
        self._ledger = open_ledger(url, credential)

    def look(self):
        """Returns the record, if the ledger answered with one."""
        asked_at = now()
        try:
            keys = self._loop.run_until_complete(self._ledger.read(""))
        except Unavailable:
            return None
        keys = {key: unwrap(key, stored) for key, stored in keys.items()}
        if damaged := [key for key, value in keys.items() if value is None]:
            assert self.rotten, f"the ledger has damaged values: {damaged}"
            return None
        self.rotten = False
        if "lead/term" in keys:
            self.epoch = msgspec.msgpack.decode(keys["lead/term"], type=Term).epoch
        if RUNS_PREFIX + self._run not in keys:
            return None
        self.record = record = read_record(keys, self._run)
        if record.phase is not Phase.FAILED:
            self.running_at = asked_at
        kept = [disks.published(disk, self._run) for disk in self.witnesses]
        # A result that was lost with a lone machine stays pledged, by its hash, until it is back.
        promised = max([record.published, *record.pledged]) if self.ruined else record.published
        excused = kept or self.published <= self.retracted
        assert excused or promised >= self.published, "the ledger took a result back"
        self.published = max(self.published, record.published, *kept)
        self._note(h.Frontier(asked_at, self._run, self.published))
        return record


class Reader:
    """A client of the Python API. It may hang up and come back after every few results."""

    def __init__(self, name, run, note, results_per_visit=None):
        self.next_step = 0
        self._name, self._run, self._note = name, run, note
        self._results_per_visit = results_per_visit

    def look(self):
        try:
            with contextlib.closing(self._run.results(self.next_step)) as results:
                for count, values in enumerate(results, 1):
                    self._note(h.Seen(now(), self._name, self._run.id, line_of(values)))
                    self.next_step = values["step"] + 1
                    if count == self._results_per_visit:
                        return
        except RunFailed:
            time.sleep(0.2)
        except LockstepError as error:
            # While the ledger is away or being rebuilt, a new visit is refused.
            if "no controller leads" not in str(error):
                raise


class Latecomer:
    """A new client, which asks for the result before a reader's newest, and does not wait."""

    def __init__(self, reader, run, note):
        self._reader, self._run, self._note = reader, run, note

    def look(self):
        step, asked_at = self._reader.next_step - 2, now()
        results = self._run.results(step, follow=False)
        # An error says that it cannot answer now, which is not to deny the result.
        with contextlib.suppress(LockstepError), contextlib.closing(results):
            if step >= 0 and next(results, None) is None:
                self._note(h.Denied(asked_at, "latecomer", self._run.id, step, now()))


class FolderWatch:
    """A person who reads an output folder while a client writes it."""

    def __init__(self, out, run, note):
        self.lines = []
        self._out, self._run, self._note = out, run, note
        self._name = out.name
        self._text = b""
        self._lock = threading.Lock()

    def look(self):
        with self._lock:
            if not (path := self._out / "results.jsonl").exists():
                return
            text = path.read_bytes()
            assert text.startswith(self._text), "a line of the output was taken back"
            fresh = text[len(self._text) : text.rfind(b"\n") + 1]
            self._text += fresh
            for values in map(json.loads, fresh.splitlines()):
                for name, value in values.items():
                    if str(value).startswith(("frames/", "files/")):
                        values[name] = (self._out / value).read_bytes()
                self.lines.append(line_of(values))
                self._note(h.Seen(now(), self._name, self._run, self.lines[-1]))

    @contextlib.contextmanager
    def looking_away(self):
        """While lines are moved aside. Afterwards another person reads from the first one."""
        with self._lock:
            yield
            self.lines, self._text, self._name = [], b"", f"{self._name} again"

    def final_lines(self):
        """With the snapshot that each was made from."""
        self.look()
        path = self._out / ".lockstep" / "seals.jsonl"
        seals = map(json.loads, path.read_bytes().splitlines()) if self.lines else ()
        snapshots = {seal["step"]: seal["snapshot"] for seal in seals}
        return [msgspec.structs.replace(x, snapshot=snapshots[x.step]) for x in self.lines]


def line_of(values):
    content = xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(values))
    return h.Line(values["step"], content, None, values.get("state"), values.get("parent"))
