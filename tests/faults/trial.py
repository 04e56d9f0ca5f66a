"""One run in a lab, watched from outside, and judged at the end."""

import bisect
import contextlib
import functools
import os
import random
import subprocess
import time
from collections import defaultdict

import psutil

import lockstep
from lockstep.client import access
from lockstep.cluster import admin
from lockstep.cluster.supervisor import lockstep_command
from lockstep.durable import replace_file
from lockstep.errors import LockstepError
from lockstep.linux.syscalls import die_with_parent
from lockstep.net.credentials import Credential, Role
from lockstep.output.folder import values_of
from lockstep.protocol.record import Kind, Phase
from tests.faults import loads
from tests.faults.observers import (
    FolderWatch,
    Latecomer,
    LedgerWatch,
    NodeWatch,
    Observers,
    Reader,
    line_of,
    now,
)
from tests.promises import checkers
from tests.promises import history as h
from tests.waiting import eventually

PATIENCE_S = 120
"""Far beyond any recovery. Only P5's 30 s are a deadline."""


class Trial:
    """Three clients follow the run: two in Python, and `lockstep fetch` into a folder."""

    def __init__(self, lab, load="uneven", seed=0, scale=1.0, policy="auto", steps=loads.STEPS):
        self.lab, self.load = lab, load
        self.random = random.Random(seed)
        self.sacrifice = self.random.choice(
            lab.nodes or [None]
        )  # The one node whose disk may be ruined.
        self.history = []
        self.diary = []
        self.out = lab.folder / "out"
        self.watches = {
            name: NodeWatch(name, lab.host[name], lab.shape.cores, lab.disk(name), self.note)
            for name in lab.nodes
        }
        self._program = loads.write(load, lab.folder / "program", scale, steps=steps)
        self._scale, self._policy = scale, policy
        self._began_at = now()
        self._held = contextlib.ExitStack()
        self._observers = Observers()
        self._publications = [(0.0, -1)]
        self._worked_at = defaultdict(float)
        self._counted = -1
        self._ruined_in = -1  # The last generation in which the trial destroyed copies.
        self.ledger = self.client = None

    def __enter__(self):
        with contextlib.ExitStack() as held:
            held.push(self._tell_story)
            held.enter_context(self.lab)
            self._submit()
            held.callback(self._kill_client)
            self._observe(held.enter_context(self._observers))
            self._held = held.pop_all()
        return self

    def __exit__(self, *error):
        return self._held.__exit__(*error)

    @property
    def record(self):
        return self.ledger.record

    def note(self, event):
        if getattr(event, "run", self.run.id) != self.run.id:
            return
        self.history.append(event)
        if isinstance(event, h.Worked):
            at = (event.node, event.side)
            self._worked_at[at] = max(self._worked_at[at], event.at)

    def say(self, text):
        self.diary.append(
            f"{time.strftime('%T', time.gmtime())} {now() - self._began_at:6.2f} {text}"
        )

    def check(self):
        self._observers.check()
        record = self.ledger and self.record
        assert not record or record.phase is not Phase.FAILED, f"it failed: {record.error}"

    def until(self, what, condition, timeout_s=PATIENCE_S):
        deadline = now() + timeout_s
        while not (outcome := condition()):
            self.check()
            assert now() < deadline, f"waited in vain for {what}"
            time.sleep(0.005)
        return outcome

    def advance(self, steps=1):
        """Waits until every reader has steps that nobody can have begun yet."""
        goal = self.ledger.published + 4 + steps
        self.until(f"step {goal}", lambda: min(r.next_step for r in self.readers) > goal)

    def settle(self, nodes=None):
        """For when every fault is over: the nodes must work for the run again, and it go on."""
        self.say("all is well again")
        self.await_work(nodes or self.lab.nodes)
        self.advance()

    def await_work(self, nodes):
        began = now()
        self.history += [h.Healed(began, node, [self.run.id]) for node in nodes]
        waiting = [(node, side) for node in nodes for side in (0, 1)]
        self.until("work on every node", lambda: min(self._worked_at[at] for at in waiting) > began)

    def stop_before(self, side, step):
        """For the load "gated": that program does not begin the step until `release`."""
        replace_file(self._program.parent / side, str(step).encode())

    def release(self, side):
        (self._program.parent / side).unlink()

    def leader(self):
        """The last controller that claimed to lead. Asking would block while none does."""
        claims = [
            (line.partition(b'"time": "')[2][:29], name)
            for name in self.lab.controllers
            for line in (self.lab.folder / "logs" / f"{name}.log").read_bytes().splitlines()
            if f"{name} leads epoch".encode() in line
        ]
        return max(claims)[1]

    def machines_with(self, step):
        """For each partition, the machines that have its piece of the step now."""
        record, found = self.record, [set() for _ in range(self.record.spec.partitions)]
        for watch in self.watches.values():
            for key in watch.look_at_copies():
                if key == record.key(Kind.PIECE, step, key.partition):
                    found[key.partition].add(watch.machine)
        return found

    @contextlib.contextmanager
    def ruining(self, node):
        """For damage to all of a node's copies."""
        with self.watches[node].lock:
            self._ruined_in, self.ledger.ruined = self.record.generation, True
            self.watches[node].look_at_copies()
            yield
            self.note(h.Destroyed(now(), node))

    def replace_disk(self, node, old=False):
        """Of a node that is down: with an empty one, or with its backup."""
        with self.ruining(node):
            self.lab.replace_disk(node, old)
            self.watches[node].forget()

    @contextlib.contextmanager
    def given_up(self, node):
        """For a node that is down. Afterwards it is in service again."""
        operator = access.find(self.lab.access)
        self.until(f"the silence of {node}", lambda: self._state_of(node) == "silent")
        admin.give_up(operator, node)
        yield
        admin.drain(operator, node, draining=False)

    def await_return(self, node):
        """No run waits for a node that was given up, so a test must."""
        self.until(f"the return of {node}", lambda: self._state_of(node) == "up")

    def _state_of(self, node):
        return {each.member.name: each.state for each in self.lab.cluster.status().nodes}.get(node)

    def resume_without_results(self, step):
        """The user of a run that could not repeat its results lets it replace them."""
        self.note(h.Retracted(now(), self.run.id, step, self.ledger.running_at))
        self.ledger.retracted = self.ledger.published
        self.run.resume()
        eventually(lambda: self.record.phase is not Phase.FAILED)
        self.until("the new result", lambda: self.record.published >= step)
        with self.folder.looking_away():
            self.run.fetch(self.out)
        self.start_client()

    def replace_ledger(self, old):
        """Of members that are all down: with empty disks, or with their backups."""
        self.ledger.witnesses = [self.lab.disk(node) for node in self.lab.nodes]
        for member in self.lab.members:
            self.lab.replace_disk(member, old)

    def start_client(self):
        words = ["fetch", self.run.id, self.out, "--follow", "--cluster", self.lab.access]
        with (self.lab.folder / "logs" / "client.log").open("ab") as log:
            self.client = psutil.Popen(
                [*lockstep_command(), *map(str, words)],
                stdout=log,
                stderr=subprocess.STDOUT,
                preexec_fn=functools.partial(die_with_parent, os.getpid()),
            )

    def finish(self, first=0):
        """Pauses the run and judges it. Returns its last record.

        The nodes must still have every result from the step `first` on.
        """
        record = self.run.pause().record
        self.until("the client's exit", lambda: self.client.poll() is not None)
        assert self.client.returncode == 0, "the client gave up"
        late = [line_of(values) for values in self.run.results(first, follow=False)]
        assert len(late) == record.published + 1 - first, "a late reader got too few results"
        self.note(h.Joined(now(), "late", self.run.id, first))
        self.history += [h.Seen(now(), "late", self.run.id, line) for line in late]
        self.judge(record.published + 1)
        return record

    def judge(self, steps):
        ended_at = now()
        eventually(lambda: min(reader.next_step for reader in self.readers) >= steps)
        self._observers.check()
        self._observers.__exit__()
        lines = self.folder.final_lines()
        assert len(lines) == steps, f"the output has {len(lines)} steps of {steps}"
        os.environ["DOT_S"] = "0"
        expected = loads.expected(self.load, self.lab.folder / "reference", steps, self._scale)
        contents = expected and [line_of(values_of(each)).content for each in expected]
        self.note(h.Ended(ended_at, self.run.id, lines, complete=False, expected=contents))
        h.save(self.history, self.lab.folder / "history.jsonl")
        broken = checkers.violations(self.history) + lockstep.verify(self.out).problems
        assert not broken, "\n".join(broken[:10])
        assert not self.watches or checkers.saved_snapshots(self.history), "no copy was seen"
        if expected:
            text = b"".join(each.line + b"\n" for each in expected)
            assert (self.out / "results.jsonl").read_bytes() == text, "the output differs"
        for log in (self.lab.folder / "logs").iterdir():
            assert b"Traceback" not in log.read_bytes(), f"{log.stem} crashed by itself"

    def _submit(self):
        def all_up():
            with contextlib.suppress(LockstepError):
                return len(self.lab.cluster.status().nodes) >= self.lab.shape.nodes

        self.until("the nodes", all_up)
        self.run = self.lab.cluster.submit(
            self._program, policy=self._policy, trace=True, nodes_min=self.lab.shape.nodes
        )
        self.note(h.Begun(now(), self.run.id, self.run.status().record.spec.partitions))

    def _observe(self, observers):
        lab, run = self.lab, self.run
        credential = Credential(lab.authority.issue(Role.CONTROLLER, "observer"))
        self.ledger = LedgerWatch(lab.ledger_url, credential, run.id, self.note)
        self.readers = [Reader("steady", run, self.note), Reader("restless", run, self.note, 5)]
        self.folder = FolderWatch(self.out, run.id, self.note)
        self.start_client()
        for look in (self._look_at_ledger, self.folder.look, *(r.look for r in self.readers)):
            observers.repeat(look, 0.03)
        observers.repeat(Latecomer(self.readers[0], run, self.note).look, 0.5)
        observers.repeat(self._look_at_disks, 0.06)
        for watch in self.watches.values() if self.load not in loads.SLEEPING else ():
            observers.repeat(watch.look_at_threads, 0.03)
        self.until("a first result", lambda: self.ledger.published >= 0)

    def _look_at_disks(self):
        for watch in self.watches.values():
            watch.look_at_copies()
            watch.look_at_tasks(self._published_at)

    def _published_at(self, run, at):
        return self._publications[bisect.bisect(self._publications, (at,)) - 1][1]

    def _look_at_ledger(self):
        """Also checks that a step which the ledger calls saved is on two machines."""
        if (record := self.ledger.look()) is None:
            return
        if record.published > self._publications[-1][1]:
            self._publications.append((now(), record.published))
        is_new = self.watches and record.saved > self._counted
        if is_new and record.live[-1].generation == record.generation:
            self._counted = step = record.saved
            fewest = min(map(len, self.machines_with(step)))
            if fewest < 2 and (later := self.ledger.look()):
                excused = later.released >= step or self._ruined_in >= record.generation - 1
                assert excused or self.ledger.witnesses, f"saved step {step} has {fewest} copies"

    def _kill_client(self):
        if self.client and self.client.poll() is None:
            self.client.kill()
            self.client.wait()

    def _tell_story(self, kind, error, traceback):
        if error is not None:
            h.save(self.history[:], self.lab.folder / "history.jsonl")
            record = self.ledger and self.record
            state = record and f"{record.phase}, saved {record.saved}, published {record.published}"
            error.add_note("\n".join([*self.diary, f"{state}; logs in {self.lab.folder}/logs"]))
