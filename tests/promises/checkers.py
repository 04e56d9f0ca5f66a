"""One checker for each promise. Each takes a history, and yields a sentence for each violation.

They share no code and no constant with Lockstep.
"""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from tests.promises.history import (
    Begun,
    Cut,
    Denied,
    Destroyed,
    Disturbed,
    Elected,
    Ended,
    Frontier,
    Granted,
    Healed,
    Joined,
    Released,
    ResultDestroyed,
    Retracted,
    Rewound,
    Running,
    Seen,
    Stored,
    Worked,
    of,
)

LAG_MAX = 3
RESUME_S = 30.0
IN_FLIGHT_S = 0.5
"""A grant that was on its way when a cut began may still land for this long."""
LINK_S = 5.0
"""A link that is cut in one direction may deliver in the other for this long."""


@dataclass
class Snapshot:
    run: str
    step: int
    generation: int
    saved_at: float | None = None
    digest: str | None = None
    destroyed: bool = False  # The test left some piece of it without a copy.
    begun_at: float = 0.0  # When its first piece was stored.
    released_at: float = math.inf  # Since when some piece has no copy, partly by a release.


def saved_snapshots(history):
    """Every version of a step that had each piece on two machines at one instant."""
    return [each for each in _snapshots(history) if each.saved_at is not None]


def _snapshots(history):
    partitions = {each.run: each.partitions for each in of(history, Begun)}
    snapshots, digests = {}, defaultdict(dict)
    holders, doubled, held = defaultdict(dict), defaultdict(set), defaultdict(set)
    released, changed_at = defaultdict(set), {}
    for event in of(history, Stored, Destroyed, Released):
        if isinstance(event, Released):
            released[event.piece].add(event.node)
            changed_at[event.piece] = event.at
            continue
        if isinstance(event, Stored):
            version = (event.run, event.step, event.generation)
            snapshot = snapshots.setdefault(version, Snapshot(*version, begun_at=event.at))
            piece = (event.run, event.step, event.partition, event.generation)
            holders[piece][event.node] = event.machine
            held[event.node].add(piece)
            released[piece].discard(event.node)
            digests[version][event.partition] = int(event.digest or "0", 16)
            if len(set(holders[piece].values())) > 1:
                doubled[version].add(event.partition)
            if snapshot.saved_at is None and len(doubled[version]) == partitions[event.run]:
                snapshot.saved_at = event.at
                total = sum(digests[version].values()) % (1 << 128)
                snapshot.digest = f"{total:032x}" if total else None
            continue
        for piece in held[event.node] & {event.piece} if event.piece else set(held[event.node]):
            run, step, partition, generation = piece
            held[event.node].remove(piece)
            del holders[piece][event.node]
            if event.node not in released[piece]:
                changed_at[piece] = event.at
            if len(set(holders[piece].values())) < 2:
                doubled[run, step, generation].discard(partition)
            snapshots[run, step, generation].destroyed |= not holders[piece]
    for piece, nodes in released.items():
        if nodes and nodes >= holders[piece].keys():
            snapshot = snapshots[piece[0], piece[1], piece[3]]
            snapshot.released_at = min(snapshot.released_at, changed_at[piece])
    return list(snapshots.values())


def p1_saved(history):
    """Every saved step is in the final output exactly once, and the output is one trajectory."""
    first = {each.run: each.first_step for each in of(history, Begun)}
    ends = {each.run: each for each in of(history, Ended)}
    lines = {(run, line.step): line for run, end in ends.items() for line in end.lines}
    gone = _destroyed_results(history)
    for run, end in ends.items():
        for step, count in Counter(line.step for line in end.lines).items():
            if count > 1:
                yield f"step {step} of {run} is in the output {count} times"
        for before, line in itertools.pairwise(end.lines):
            if line.step == before.step + 1 and line.parent != before.state:
                yield f"step {line.step} of {run} does not follow from step {before.step}"
        expected = dict(enumerate(end.expected or (), first[run]))
        for line in end.lines:
            if line.content != expected.get(line.step, line.content):
                yield f"step {line.step} of {run} differs from a run without faults"
        count = len(end.lines) + sum((run, n) in gone and (run, n) not in lines for n in expected)
        if end.complete and end.expected is not None and count != len(expected):
            yield f"{run} has {len(end.lines)} results, not {len(expected)}"
    snapshots = sorted(_snapshots(history), key=lambda each: (each.step, not each.destroyed))
    spent = [*_spent(snapshots, history)]
    # What follows a destroyed snapshot cannot be published either, until it is simulated again.
    excused_before = Counter()
    for snapshot in snapshots:
        run, step = snapshot.run, snapshot.step
        if run not in ends or step < first[run]:
            continue
        line = lines.get((run, step))
        if line and (None in (line.snapshot, snapshot.digest) or line.snapshot == snapshot.digest):
            continue
        if snapshot.destroyed and (snapshot.saved_at is not None or line is None):
            again = (s.generation for s in snapshots if (s.run, s.step) == (run, step))
            first_again = min((n for n in again if n > snapshot.generation), default=math.inf)
            excused_before[run] = max(excused_before[run], first_again)
        if snapshot.generation < excused_before[run] or snapshot.saved_at is None:
            continue
        if not line and any(each.snapshot == snapshot.digest for each in gone.get((run, step), ())):
            continue
        if snapshot in spent:
            continue
        if line:
            yield f"step {step} of {run} was saved, but another version of it was published"
        elif ends[run].complete:
            yield f"step {step} of {run} was saved, but is not in the output"
    yield from _simulated_again(snapshots, spent)
    retractions = of(history, Retracted)
    for seen in of(history, Seen):
        run, step = seen.run, seen.line.step
        if any(each.run == run and each.step <= step and each.at > seen.at for each in retractions):
            continue
        final = [lines[run, step]] if (run, step) in lines else gone.get((run, step), ())
        if run in ends and all(each.content != seen.line.content for each in final):
            yield f"{seen.reader} saw a step {step} of {run} that the output lacks"


def _spent(snapshots, history):
    """A result had taken their place, and was destroyed before their step was simulated again."""
    for lost in of(history, ResultDestroyed):
        versions = [s for s in snapshots if (s.run, s.step) == (lost.run, lost.line.step)]
        for each in (each for each in versions if each.digest == lost.line.snapshot):
            again = (s.begun_at for s in versions if s.generation > each.generation)
            if max(each.released_at, lost.at) < min(again, default=math.inf):
                yield each


def _destroyed_results(history):
    gone = defaultdict(list)
    for each in of(history, ResultDestroyed):
        gone[each.run, each.line.step].append(each.line)
    return dict(gone)


def _simulated_again(snapshots, spent):
    """The output of a deterministic program cannot show it. `snapshots` are in step order."""
    latest = Counter()
    for each in snapshots:
        latest[each.run, each.step] = max(latest[each.run, each.step], each.generation)
    broken_off = set()  # Generations whose trajectory leads through a destroyed snapshot.
    for each in snapshots:
        if each.destroyed:
            broken_off.add((each.run, each.generation))
        kept = each.saved_at is not None and (each.run, each.generation) not in broken_off
        if kept and each not in spent and latest[each.run, each.step] > each.generation:
            yield f"step {each.step} of {each.run} was saved, and was simulated again"


def p2_ordered(history):
    """Each reader gets each result after the one before, and none before it is published."""
    first = {each.run: each.first_step for each in of(history, Begun)}
    expected, newest, retracted = {(e.reader, e.run): e.step for e in of(history, Joined)}, {}, {}
    for event in of(history, Seen, Frontier, Denied, Retracted):
        seen = newest.get(event.run)
        if isinstance(event, Retracted):
            retracted |= {reader: event.step for reader in expected if reader[1] == event.run}
            continue
        if isinstance(event, Denied):
            late = seen and seen.at < event.at and seen.line.step >= event.step
            if late and not _was_given_up(history, event):
                yield (
                    f"{event.reader} was denied step {event.step} of {event.run} "
                    f"after {seen.reader} had seen step {seen.line.step}"
                )
            continue
        if isinstance(event, Frontier):
            if seen and seen.at < event.at and seen.line.step > event.published:
                yield f"{seen.reader} saw step {seen.line.step} of {seen.run} before its time"
            continue
        step, due = event.line.step, expected.get((event.reader, event.run), first[event.run])
        if step != due and not retracted.pop((event.reader, event.run), due) <= step < due:
            yield f"{event.reader} got step {step} of {event.run} when step {due} was due"
        expected[event.reader, event.run] = step + 1
        if event.run not in newest or step > newest[event.run].line.step:
            newest[event.run] = event
    gone = _destroyed_results(history)
    for end in of(history, Ended):
        steps = [line.step for line in end.lines]
        due = (n for n in itertools.count(first[end.run]) if n in steps or (end.run, n) not in gone)
        if steps != list(itertools.islice(due, len(steps))):
            yield f"the output of {end.run} has the steps {steps}"


def _was_given_up(history, denial):
    """The run had stopped, and said that it cannot repeat that result. No reader has a new one."""
    events = [each for each in of(history, Seen, Retracted) if each.run == denial.run]
    seen = (each for each in of(events, Seen) if each.line.step >= denial.step)
    seen_at = max(each.at for each in seen if each.at < denial.at)
    answered_at = max(denial.at, denial.answered_at)
    return any(
        each.step <= denial.step and each.at > seen_at and each.running_at <= answered_at
        for each in of(events, Retracted)
    )


def p3_bounded_lag(history):
    """At no instant is a step saved that is more than three ahead of the last published."""
    published_by = _bounds(history)
    for snapshot in saved_snapshots(history):
        published = published_by(snapshot.run, snapshot.saved_at)
        if snapshot.step - published > LAG_MAX:
            yield (
                f"step {snapshot.step} of {snapshot.run} was saved at {snapshot.saved_at:.3f} s, "
                f"with only step {published} published"
            )


def _bounds(history):
    """Gives the most that a run can have published at a time, by the first look after it.

    A look that began earlier, or a status that may be old, could miss a result and blame the run.
    """
    frontiers = defaultdict(list)
    for frontier in of(history, Frontier):
        frontiers[frontier.run].append(frontier)

    def published_by(run, at):
        index = bisect.bisect_right(frontiers[run], at, key=lambda each: each.at)
        return frontiers[run][index].published if index < len(frontiers[run]) else math.inf

    return published_by


def p4_core_cap(history):
    """No node runs or accepts more than its cores, or takes a grant from a replaced leader."""
    latest, elections = Counter(), of(history, Elected)
    for event in of(history, Running, Granted, Elected):
        if isinstance(event, Running):
            if event.threads > event.cores:
                counts = f"{event.threads} threads on {event.cores} cores"
                yield f"{event.node} ran {counts}{event.which}"
            continue
        if isinstance(event, Granted):
            if event.granted > event.cores:
                yield f"{event.node} accepted {event.granted} cores, and has {event.cores}"
            later = (e for e in elections if e.ledger > event.ledger and e.at < event.at)
            epoch = max([latest[event.ledger], *(each.epoch for each in later)])
            if 0 < event.epoch < epoch:
                yield f"{event.node} accepted a grant of epoch {event.epoch} during epoch {epoch}"
        latest[event.ledger] = max(latest[event.ledger], event.epoch)


def p5_cut_off(history):
    """A node that is cut off takes no grant. Within 30 s of the heal, it works and results come."""
    cut_at, published_by = {}, _bounds(history)
    for event in of(history, Cut, Healed, Granted, Worked):
        if isinstance(event, Cut):
            cut_at.setdefault(event.node, event.at)
        elif isinstance(event, Healed):
            cut_at.pop(event.node, None)
        elif event.node not in cut_at:
            continue
        elif isinstance(event, Granted):
            if event.at > cut_at[event.node] + IN_FLIGHT_S:
                yield f"{event.node} accepted a grant at {event.at:.3f} s, while it was cut off"
        elif event.step is not None:
            credit = published_by(event.run, cut_at[event.node] + LINK_S) + LAG_MAX + 1
            if event.step > credit:
                yield f"{event.node} got step {event.step} of {event.run} while it was cut off"
    for healed, run, side, waited_s in resumptions(history):
        if waited_s > RESUME_S:
            program = ("simulation", "analysis")[side]
            yield f"the {program} of {run} did not resume on {healed.node} after {healed.at:.3f} s"
    late = {(at, run) for at, run, waited_s in first_results(history) if waited_s > RESUME_S}
    for at, run in sorted(late):
        yield f"no new result of {run} came in time after {at:.3f} s"


def resumptions(history):
    """For each healed node, run and program: the seconds until it finished work there.

    A wait that another fault or the end of the run cut short is left out.
    """
    worked = defaultdict(list)
    for event in of(history, Worked):
        worked[event.node, event.side].append(event)
    interruptions = of(history, Disturbed, Cut, Ended)
    rewinds = of(history, Rewound)
    for healed in of(history, Healed):
        simulated = set(healed.simulated) - {each.run for each in rewinds if each.at >= healed.at}
        groups = [healed.runs] if healed.shared else [[run] for run in healed.runs]
        for runs, side in itertools.product(groups, (0, 1)):
            if side == 0 and set(runs) <= simulated:
                continue
            times = (w.at for w in worked[healed.node, side] if healed.shared or w.run in runs)
            done_at = min((at for at in times if at > healed.at), default=math.inf)
            if _was_undisturbed(interruptions, runs, healed.at, done_at):
                yield healed, " or ".join(runs), side, done_at - healed.at


def first_results(history):
    """For each heal and each run that has its nodes to itself: the seconds until a new result."""
    first_seen = {(each.run, each.line.step): each.at for each in reversed(of(history, Seen))}
    interruptions = of(history, Disturbed, Cut, Ended)
    heals = {(each.at, run) for each in of(history, Healed) if not each.shared for run in each.runs}
    for healed_at, run in heals:
        times = (at for (its, _), at in first_seen.items() if its == run and at > healed_at)
        seen_at = min(times, default=math.inf)
        if _was_undisturbed(interruptions, [run], healed_at, seen_at):
            yield healed_at, run, seen_at - healed_at


def _was_undisturbed(interruptions, runs, healed_at, done_at):
    until = min(done_at, healed_at + RESUME_S)
    met = [each for each in interruptions if healed_at <= each.at < until]
    ended = {each.run for each in met if isinstance(each, Ended)}
    return all(isinstance(each, Ended) for each in met) and not ended.issuperset(runs)


PROMISES = {
    "P1": p1_saved,
    "P2": p2_ordered,
    "P3": p3_bounded_lag,
    "P4": p4_core_cap,
    "P5": p5_cut_off,
}


def violations(history):
    """Every violation, as "P3: step 7 of ...". It is empty if all five promises held."""
    return [f"{name}: {text}" for name, check in PROMISES.items() for text in check(history)]
