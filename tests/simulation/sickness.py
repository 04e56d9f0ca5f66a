"""Nodes that neither work nor die. They are not in `FAULTS`, so that its seeds stay as they are."""

import re

from tests.promises.history import Stored, of
from tests.simulation.faults.script import changed, cut_links, everyone_in, links_between
from tests.simulation.scenario import build
from tests.simulation.verdict import judge


def _ail(world, lasts_s, host, fate, share):
    world.log(f"on {host.name}, a task {fate} at a chance of {share}")
    with changed(host, "ailment", lambda code: fate * (world.random.random() < share)):
        yield lasts_s


def kill_workers(world, lasts_s, host, share=1.0):
    yield from _ail(world, lasts_s, host, "dies", share)


def hang_tasks(world, lasts_s, host, share=1.0):
    yield from _ail(world, lasts_s, host, "hangs", share)


def miscompute(world, lasts_s, host, share=1.0):
    world.erring.add(host.name)
    yield from _ail(world, lasts_s, host, "errs", share)


def crawl_disk(world, lasts_s, host, share=1.0):
    with changed(host.drive, "write_s", 3 * share):
        yield lasts_s


def flap(world, lasts_s, host, share=1.0):
    end = world.clock.now + lasts_s
    while world.clock.now < end:
        yield from cut_links(world, 4, links_between(world, [host.machine], everyone_in(world)))
        yield min(10 / share, end - world.clock.now + 4)


def sicken(seed, nodes=None, faults=None):
    """Like `play`, and one node is sick for a while besides."""
    world = build(seed, nodes, faults)
    random = world.random
    ailment = random.choice([kill_workers, hang_tasks, miscompute, crawl_disk, flap])
    lasts_s, host = random.choice([5, 20, 45]), random.choice(world.hosts)
    script = ailment(world, lasts_s, host, random.choice([0.1, 0.5, 1]))
    world.spawn(_counted(world, script, random.choice([0, random.uniform(0, 10)])))
    world.clock.run_for(0.001)
    problems = judge(world)
    if ailment is miscompute:
        problems = [each for each in problems if not _is_caught_by_a_replay(world, each)]
        problems = [each for each in problems if not _is_named_or_unseen(world, each)]
    return world, problems


def _is_caught_by_a_replay(world, problem):
    """A replay may stop its run only if one of the steps that it repeated was stored wrong."""
    pattern = r"(\S+) failed: the gang failed in step (\d+),.*\nreplayed from the saved state"
    if not (stop := re.match(pattern, problem)):
        return False
    run, end, turns = stop[1], int(stop[2]), world.programs[stop[1]].turns
    trials = {turn.launcher for turn in turns if turn.launch and turn.launch.is_trial}
    replays = [turn for turn in turns if turn.is_replay and turn.launcher not in trials]
    launchers = {turn.launcher for turn in replays if turn.step == end - 1}
    steps = {turn.step for turn in replays if turn.launcher in launchers and turn.step < end}
    pieces = (each for each in of(world.history, Stored) if each.run == run and each.step in steps)
    return any(each.digest in world.wrong_pieces for each in pieces)


def _is_named_or_unseen(world, problem):
    """A node may err only between two samples. If it is found out, no wrong step goes unnamed."""
    if not (wrong := re.search(r"step (\d+) of (\S+) differs from a run without faults", problem)):
        return False
    doubts = world.audit.records[wrong[2]].doubts
    return not doubts or any(each.first <= int(wrong[1]) for each in doubts)


def _counted(world, script, delay_s):
    world.faults, world.faults_begun = world.faults + 1, world.faults_begun + 1
    yield delay_s
    yield from script
    world.faults -= 1
