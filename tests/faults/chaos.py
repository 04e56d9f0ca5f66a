"""Fault after fault on one cluster that is never set up afresh, so that their traces add up."""

import contextlib
import dataclasses
import itertools
import random
import signal
import time

import psutil

from lockstep.cluster import daemon
from lockstep.cluster.hosts.host import folder_of
from tests.faults import loads, sandbox
from tests.faults.catalogue import MOMENTS
from tests.faults.lab import Lab
from tests.faults.observers import now
from tests.faults.scenario import LASTS_S, Scenario, back_up, inflict
from tests.faults.trial import Trial
from tests.processes import send
from tests.promises import history as h

_LASTS_S = (1, 3, LASTS_S, 9)
_STEPS_PER_ROUND = 400  # Far more than a round takes, so that the run outlasts them all.
_ROUNDS_PER_BACKUP = 8
_PROCESSES = ("node", "lockstep.vault", "lockstep.worker", "controller", "etcd", "lockstep")
"""A word in the command line of each kind of process that a host may have, or of them all."""


def on_one_machine(folder, names, rounds, overlap, load, scale, seed):
    """Each round has `overlap` faults from the catalogue. Returns the run's last record."""
    rng = random.Random(seed)
    usable = (each for each in names if sandbox.inside() or not Scenario((each,)).needs_sandbox)
    whole = Scenario(tuple(usable), load=load)
    whole = dataclasses.replace(whole, ledger="etcd" if whole.needs("etcd") else "sqlite")
    moments = [each for each in MOMENTS if each != "full_lag" or load in loads.SLEEPING]
    firsts = itertools.cycle(rng.sample(whole.faults, len(whole.faults)))
    lab = Lab(folder, whole.shape)
    with Trial(lab, load, seed, scale, steps=rounds * _STEPS_PER_ROUND) as trial:
        for number in range(rounds):
            if number % _ROUNDS_PER_BACKUP == 0:
                trial.sacrifice = rng.choice(lab.nodes)
                back_up(whole, trial)
                trial.advance()
            faults = (next(firsts), *rng.choices(whole.faults, k=overlap - 1))
            lasts_s, moment = rng.choice(_LASTS_S), rng.choice(moments)
            inflict(
                dataclasses.replace(whole, faults=faults, moment=moment, lasts_s=lasts_s), trial
            )
            print(f"{'+'.join(faults)}@{moment}: {trial.record.published + 1} steps", flush=True)
        return trial.finish()


def on_this_host(share, turn, turns, every_s, seed, note, over):
    """Kills or freezes this host's own processes, in one of every `turns` spans of Unix time.

    So the hosts take turns without a word between them. Their supervisor restarts what is killed.
    """
    rng, folder = random.Random(f"{seed} {share.name}"), folder_of(share)
    while not over.wait((turn * every_s - time.time()) % (turns * every_s)):
        kinds = {word: found for word in _PROCESSES if (found := _processes(folder, word))}
        if not kinds:
            continue  # The host is down, through someone else's fault.
        word, lasts_s = rng.choice(sorted(kinds)), min(rng.choice([0, 0, *_LASTS_S]), every_s / 2)
        print(f"{word}: {f'frozen for {lasts_s:g} s' if lasts_s else 'killed'}", flush=True)
        note(h.Disturbed(now()))
        try:
            send(kinds[word], signal.SIGSTOP if lasts_s else signal.SIGKILL)
            over.wait(lasts_s)
        finally:
            send(kinds[word], signal.SIGCONT)
        note(h.Healed(now(), share.name, [each.name for each in folder.glob("node/runs/*")]))


def _processes(folder, word):
    """Only ever those that the launcher of this share has started."""
    found = []
    with contextlib.suppress(psutil.Error):
        launcher = daemon.holder(folder)
        for process in psutil.Process(launcher).children(recursive=True) if launcher else ():
            with contextlib.suppress(psutil.Error):
                found += [process] * any(each.startswith(word) for each in process.cmdline())
    return found
