"""Forty runs of uneven size from forty users, arriving over time, and how they fared."""

import itertools
import random
import statistics
from dataclasses import dataclass, replace

from benchmarks.sharing.lab import ROUNDS, Job
from lockstep.protocol.record import RunRecord

USERS, ARRIVING_S, BURSTS = 40, 50, 4

Crowd = dict[str, tuple[float, Job]]


@dataclass(frozen=True)
class Sample:
    at_s: float
    records: list[RunRecord]

    @property
    def ended(self) -> int:
        return sum(record.phase.stopped for record in self.records)

    @property
    def useful_s(self) -> float:
        return sum(record.totals.useful_core_s for record in self.records)


def arrivals(draw: random.Random) -> Crowd:
    """By user, whose name is also the run's."""
    jobs = {f"user{number:02}": _uneven_job(draw) for number in range(USERS)}
    times = sorted(draw.uniform(0, ARRIVING_S) for _ in jobs)
    return {user: (at_s, jobs[user]) for user, at_s in zip(jobs, times, strict=True)}


def bursts(draw: random.Random) -> Crowd:
    """The users arrive in a few groups, and their runs differ up to a thousandfold in work."""
    times = [0.0, *(draw.uniform(0, ARRIVING_S) for _ in range(BURSTS - 1))]
    crowd = {}
    for number, (user, (_, job)) in enumerate(arrivals(draw).items()):
        size = {"partitions": round(2 ** draw.uniform(0, 7)), "steps": draw.randint(5, 40)}
        crowd[user] = (times[number % BURSTS], replace(job, **size))
    return crowd


def work_bound_s(crowd: Crowd, cores: int) -> float:
    """No schedule ends sooner: neither the work that is yet to arrive, nor any run's own rounds."""
    runs = crowd.values()
    return max(
        at_s
        + max(
            sum(each.core_s for later_s, each in runs if later_s >= at_s) / cores,
            job.steps * (ROUNDS * job.task_s + job.serial_s),
        )
        for at_s, job in runs
    )


def _uneven_job(draw: random.Random) -> Job:
    return Job(
        partitions=round(2 ** draw.uniform(1, 6)),
        steps=draw.randint(15, 45),
        tasks=draw.randint(1, 4),
        task_s=draw.uniform(0.2, 0.4),
        analysis=draw.uniform(0.3, 1.5),
        serial_s=draw.choice((0, 0, 0.05)),
        noise=0.15,
        seed=draw.randrange(1 << 30),
    )


def figures(crowd: Crowd, samples: list[Sample], cores: int) -> dict:
    """Work is waiting while the unfinished runs are together at least as wide as the cluster."""
    first_s, ended_s, waiting_s, useful_s = {}, {}, 0.0, 0.0
    for before, sample in itertools.pairwise(samples):
        if sum(crowd[r.spec.name][1].width for r in before.records if not r.phase.stopped) >= cores:
            waiting_s += sample.at_s - before.at_s
            useful_s += sample.useful_s - before.useful_s
        for record in sample.records:
            since_s = sample.at_s - crowd[record.spec.name][0]
            if record.published >= 0:
                first_s.setdefault(record.id, since_s)
            if record.phase.stopped:
                ended_s.setdefault(record.id, since_s)
    last = samples[-1]
    found = {
        "efficiency_while_waiting": useful_s / waiting_s / cores,
        "waiting_s": waiting_s,
        "efficiency_overall": last.useful_s / last.at_s / cores,
        "wall_s": last.at_s,
        "against_work_bound": work_bound_s(crowd, cores) / last.at_s,
        "first_result_median_s": statistics.median(first_s.values()),
        "first_result_max_s": max(first_s.values()),
        "turnaround_mean_s": statistics.fmean(ended_s.values()),
        "recoveries": sum(record.totals.recoveries for record in last.records),
        "partitions_moved": sum(record.totals.partitions_moved for record in last.records),
    }
    return {name: round(value, 3) for name, value in found.items()}
