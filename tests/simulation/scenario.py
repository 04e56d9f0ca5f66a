"""Draws a cluster, its runs and its faults from one seed."""

import functools
import traceback
from random import Random
from unittest import mock

from lockstep.controller.core.placement.balance import Balancer
from lockstep.protocol.graph import Side
from lockstep.protocol.record import Phase
from tests.promises.checkers import RESUME_S, p5_cut_off
from tests.promises.history import Ended
from tests.simulation.faults import FAULTS
from tests.simulation.gangs import GangProgram
from tests.simulation.program import Program
from tests.simulation.verdict import judge
from tests.simulation.world import World

_POLICIES = ["auto"] * 6 + ["static:1", "turns", "lend", "grants"]
_LASTS_S = [0.05, 0.3, 1, 1, 2, 3, 3, 5, 5, 8, 15]
_OUTAGES_S = [1, 3, 25, 40, 40]  # For a quarter of the seeds: beyond any timeout.
_LONG_S = 130
_STORED_BYTES = [500] * 30 + [20_000] * 9 + [530_000]  # Staged, written at once, or a large file.
_RACKS = [
    lambda n: "",
    lambda n: f"rack-{n // 2}",
    lambda n: f"rack-{n % 3}",
    lambda n: f"rack-{n // 3}",
]
_CUTS = ["cut_from_controllers", "cut_from_all"]
_THEMES = [  # Faults that are dangerous together, and would seldom meet by chance.
    "empty_disk old_disk corrupt_copies destroy_machine lose_power kill_node cut_from_all "
    "kill_controllers slow_disk fill_disk cancel_run",
    "lose_ledger restore_ledger split_cluster cut_from_controllers kill_node kill_leader "
    "pause_leader pause_run empty_disk fill_disk",
    "cut_from_peer reset_links delay_packets pause_node kill_node drain_node join_node cut_leader",
    "lose_pair kill_controllers stop_ledger lose_power old_disk empty_disk",
    "kill_controllers stop_ledger ruin_piece lose_power lose_last_machine",
    "take_turns restore_ledger lose_ledger retire_node lose_all_power old_disk kill_leader",
    "pause_run cancel_run cut_from_peer empty_disk",
    "lose_rack cut_rack take_turns restore_ledger old_disk kill_node drain_node retire_node",
    "tear_write fail_disk fill_disk kill_node lose_all_power empty_disk rot_segments lose_ledger",
]


def play(seed, nodes=None, faults=None):
    """Returns the world as it ended, and what was wrong."""
    world = build(seed, nodes, faults)
    try:
        return world, judge(world)
    except Exception:
        return world, [traceback.format_exc(limit=-4)]


def shuffle(seed, nodes=None, faults=None):
    """Like `play`, but a third of the partitions move in each step, to any node."""
    random = Random(seed)

    def rebalance(balancer, owners, costs, rates, seen):
        return [each if random.random() < 2 / 3 else random.choice([*rates]) for each in owners]

    with mock.patch.object(Balancer, "rebalance", rebalance):
        return play(seed, nodes, faults)


def gangs(seed, nodes=None, faults=None, like=play, ranks_max=0, waits=0.0, **kind):
    """Like `play`, but every simulation is a gang."""

    def gang(*arguments, flaw="", **options):
        state_bytes = (1000, 10**8, 10**9)[seed % 3]
        options |= {"stored_bytes": _STORED_BYTES[-1]} if seed % 10 == 1 else {}
        options |= {"waits": waits} | kind
        flaw, options["ranks_max"] = flaw.replace("stalls", "raises"), ranks_max
        return GangProgram(*arguments, flaw=flaw, state_bytes=state_bytes, **options)

    with mock.patch(f"{__name__}.Program", gang):
        return like(seed, nodes, faults)


def elastic_gangs(seed, nodes=None, faults=None, like=play):
    return gangs(seed, nodes, faults, like, ranks_max=(999, 999, 5, 1)[seed % 4])


def malleable_gangs(seed, nodes=None, faults=None, like=play):
    ranks_max, waits = (999, 999, 5)[seed % 3], (0.0, 0.05, 0.3, 0.0)[seed % 4]
    return gangs(seed, nodes, faults, like, ranks_max, waits, malleable=True)


def lasting_gangs(seed, nodes=None, faults=None, like=play):
    ranks_max, waits = (999, 999, 5)[seed % 3], (0.0, 0.05, 0.3, 0.0)[seed % 4]
    return gangs(seed, nodes, faults, like, ranks_max, waits, malleable=seed % 5 > 0, lasting=True)


def waiting_gangs(seed, nodes=None, faults=None, like=play):
    return gangs(seed, nodes, faults, like, ranks_max=999 * (seed % 2), waits=0.3)


def heal(seed, nodes=None, faults=None):
    """For P5, which short runs outlive: up to four runs that never end, and cuts among faults."""
    world = _cluster(seed, nodes)
    random = world.random
    runs = random.randint(1, 4)
    for index in range(runs):
        # Sized for its share of the cluster: no analysis can end before a step has.
        program = _program(world, 10_000, random.choice([0.5, 1]) / runs)
        world.submit(f"run-{index}", program, random.choice(_POLICIES))
    try:
        world.clock.run_for(random.uniform(5, 25))
        for _ in range(random.randint(1, 3)):
            for name in (random.choice(_CUTS), random.choice(faults or list(FAULTS))):
                world.spawn(FAULTS[name](world, random.choice(_LASTS_S[2:])))
                world.clock.run_for(6 * random.random() ** 2)
        world.run_until(lambda: not world.faults, every_s=0.25)
        world.clock.run_for(RESUME_S + 1)
        for run, record in world.audit.records.items():
            if record.phase is Phase.FAILED:  # `play` judges whether it may.
                world.history.append(Ended(world.audit.changed_at[run], run, [], False))
        return world, [f"P5: {text}" for text in p5_cut_off(world.history)]
    except Exception:
        return world, [traceback.format_exc(limit=-4)]


def _cluster(seed, nodes):
    world = World(seed, cores=[], racks=_RACKS[seed % len(_RACKS)])
    random, world.is_random = world.random, True
    count = nodes or random.choice([2, 3, 3, 4, 4, 5, 6, 8])
    sharing = 2 if count >= 4 and random.random() < 0.25 else 1
    load_s = random.choice([0.3, 0.3, 0.3, 12])
    for index in range(count):
        cores = random.choice([1, 2, 2, 3, 4, 0 if index > 1 else 2])
        host = world.add_node(f"machine-{index // sharing}", cores)
        host.load_s, host.drive.copies_on_write = load_s, random.random() < 0.3
    return world


def build(seed, nodes, faults):
    world = _cluster(seed, nodes)
    random = world.random
    step_s = random.choice([0.3, 0.5, 0.5, 1, 4])
    steps = 6 if nodes else random.randint(6, 12) if step_s > 1 else random.randint(10, 22)
    world.submit("run-0", _program(world, steps, step_s), random.choice(_POLICIES))
    if random.random() < 0.25:
        world.spawn(_second_run(world, step_s), random.uniform(0, 5))
    world.brewing = True
    world.spawn(_mischief(world, steps, faults))
    return world


def _program(world, steps, step_s, **options):
    random = world.random
    cores = sum(host.cores for host in world.hosts)
    partitions = max(2, round(len(world.hosts) * random.choice([0.7, 1, 1.5, 2])))
    # With a heavy analysis, the run sits at the lag limit.
    share = random.choice([0.2, 0.5, 0.8])
    mean_s = step_s * min(cores / partitions, 2)
    hot = 5 if step_s <= 1 else 2  # Work cannot resume in 30 s if one task takes longer.
    spot = (random.choice([1, 1, hot]), random.randrange(partitions), max(1, partitions // 4))
    cost_s = functools.partial(_cost_s, mean_s * share, mean_s * (1 - share), spot, partitions)
    return Program(
        partitions,
        steps,
        cost_s,
        tasks=random.choice([1, 2, 3, 5]),
        deterministic=random.random() < 0.5,
        wide=random.random() < 0.1,
        stored_bytes=random.choice(_STORED_BYTES),
        **options,
    )


def _cost_s(simulation_s, analysis_s, spot, partitions, side, step, partition):
    """A hot spot that moves on every eight steps."""
    factor, first, width = spot
    hot = (partition - first - step // 8 * width) % partitions < width
    return (simulation_s if side is Side.SIMULATION else analysis_s) * (factor if hot else 1)


def _second_run(world, step_s):
    flaw = world.random.choice(["", "", "crashes", "raises", "stalls"])
    world.submit("run-1", _program(world, 6, step_s / 2, flaw=flaw), world.random.choice(_POLICIES))
    yield 0


def _mischief(world, steps, faults):
    """Bursts of one to four faults. The later ones of a burst aim at what the first set off."""
    random, records = world.random, world.audit.records
    names = faults or random.choice([*[list(FAULTS)] * 3, *(each.split() for each in _THEMES)])
    names = random.sample(names, min(len(names), random.choice([2, 4, 8, len(FAULTS)])))
    durations_s = _OUTAGES_S if random.random() < 0.25 else _LASTS_S
    for step in sorted(random.randint(-2, steps - 1) for _ in range(random.randint(1, 3))):
        yield from _wait(lambda step=step: world.audit.published["run-0"] >= step, 30)
        yield random.uniform(0, 1.5)
        for _ in range(random.choice([1, 2, 2, 3, 4])):
            lasts_s = _LONG_S if random.random() < 0.01 else random.choice(durations_s)
            world.spawn(FAULTS[random.choice(names)](world, lasts_s * random.uniform(0.7, 1.3)))
            if random.random() < 0.4:
                yield from _wait(
                    lambda: any(r.phase is Phase.RECOVERING for r in records.values()), 6
                )
            yield 4 * random.random() ** 4
    world.brewing = False


def _wait(condition, limit_s):
    for _ in range(round(limit_s / 0.03)):
        if condition():
            return
        yield 0.03
