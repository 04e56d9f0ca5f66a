"""The same observers for a cluster on separate machines, where each host writes its own history."""

import contextlib
import math
import signal
import sys
import threading
from pathlib import Path

import click
import msgspec

import lockstep
from lockstep.cluster.hosts.host import folder_of
from lockstep.cluster.hosts.hosts import read_share
from lockstep.linux.cpus import usable_cpus
from lockstep.linux.machine import machine_name
from lockstep.net.authority import Authority
from tests.faults.lab import Shape
from tests.faults.observers import NodeWatch, Observers
from tests.faults.trial import Trial
from tests.promises import checkers, falsify
from tests.promises import history as h

_CLOCK_ERROR_S = 0.1


class _Elsewhere(contextlib.nullcontext):
    """What a trial needs of a lab. No node is within its reach."""

    nodes = ()

    def __init__(self, state, folder):
        super().__init__()
        shares = [read_share(path.read_bytes()) for path in (state / "hosts").glob("*.json")]
        self.folder, self.shape = folder, Shape(nodes=len(shares))
        self.access, self.ledger_url = state / "access.pem", shares[0].ledger
        self.authority = Authority(state / "authority")
        self.cluster = lockstep.connect(self.access)
        (folder / "logs").mkdir(parents=True)


@contextlib.contextmanager
def recording(path):
    """Gives a function that appends an event to a history."""

    def note(event):
        if isinstance(event, h.Stored):  # "By now" stays true if this clock is a little slow.
            event = msgspec.structs.replace(event, at=event.at + _CLOCK_ERROR_S)
        file.write(msgspec.json.encode(event) + b"\n")

    with path.open("ab", buffering=0) as file:
        yield note


@click.command()
@click.argument("share", type=Path)
@click.argument("history", type=Path)
def watch(share, history):
    """On each host, until SIGTERM: appends what its node does to HISTORY."""
    host = read_share(share.read_bytes())
    machine = f"stand-in-{host.name}" if host.stand_in else machine_name()
    with recording(history) as note, Observers() as observers:
        cores = len(usable_cpus()) if host.cores is None else host.cores
        node = NodeWatch(host.name, machine, cores, folder_of(host) / "node", note)
        for look in (node.look_at_copies, node.look_at_tasks, node.look_at_threads):
            observers.repeat(look, 0.1)
        _await_sigterm(observers.check)


@click.command()
@click.argument("state", type=Path)
@click.argument("folder", type=Path)
@click.option("--load", default="burning", show_default=True)
@click.option("--scale", default=1.0, show_default=True)
def follow(state, folder, load, scale):
    """On a machine that no fault hits, until SIGTERM: runs a load, and reads its results.

    STATE is the cluster's state folder. FOLDER gets the output and history.jsonl.
    """
    with Trial(_Elsewhere(state, folder), load, scale=scale) as trial:
        _await_sigterm(trial.check)
        trial.advance()
        record = trial.finish()
    print(f"{record.published + 1} steps; {record.totals}")


@click.command()
@click.argument("histories", nargs=-1, required=True, type=Path)
@click.option("--falsify", "forge", is_flag=True, help="Also forge it, and expect to be caught.")
def judge(histories, forge):
    """Checks the five promises on the histories of `follow`, and of every `watch` and `chaos`."""
    history = list(_of_the_trial([event for path in histories for event in h.load(path)]))
    broken = checkers.violations(history)
    if not (saved := len(checkers.saved_snapshots(history))):
        broken.append("no step was seen on two machines: a history of `watch` is missing")
    if forge:
        broken += [f"nobody would notice if {name}" for name in falsify.uncaught(history)]
    print(
        *broken, f"{len(history)} events, {saved} saved steps, {len(broken)} violations", sep="\n"
    )
    sys.exit(bool(broken))


def _of_the_trial(history):
    """A host also records other runs, and faults from before and after the trial."""
    spans = {each.run: [each.at, math.inf] for each in h.of(history, h.Begun)}
    for each in h.of(history, h.Ended):
        spans[each.run][1] = each.at
    for each in history:
        if isinstance(each, h.Healed):
            runs = [run for run in each.runs if run in spans]
            runs = [run for run in runs if spans[run][0] < each.at < spans[run][1]]
            yield msgspec.structs.replace(each, runs=runs)
        elif not isinstance(each, h.Stored) or each.run in spans:
            yield each


def until_sigterm():
    over = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: over.set())
    return over


def _await_sigterm(check):
    over = until_sigterm()
    while not over.wait(0.5):
        check()
