"""The liveness phase: with the faults over, every run must end, and end well."""

import re

from msgspec import structs

from lockstep.controller.core.runs.stored import RUNS_PREFIX
from lockstep.protocol.record import Kind, Phase
from lockstep.vault import rules
from tests.promises.checkers import violations
from tests.promises.history import Ended
from tests.simulation import faults
from tests.simulation.program import value_of
from tests.simulation.users import is_resumable

STANDSTILL_S = 90.0
_OPERATOR_S = 20.0
_ORDER_S = 500.0
_RECOVERIES_PER_FAULT = 5
_DIFFERS = re.compile(r"result (\d+) was lost with the only machine")
_FLAWS = {"crashes": "segmentation fault", "raises": "the flaw", "stalls": "waits for the halo"}


def judge(world):
    """Runs the cluster to its end. Returns everything that is wrong."""
    await_calm(world)
    calm_at, problems, rather_drains = world.clock.now, [], world.random.random() < 0.5
    while waiting := {run: why for run in world.programs if (why := _awaited(world, run))}:
        still_s = world.clock.now - max(calm_at, *world.audit.changed_at.values(), 0)
        if still_s > STANDSTILL_S:
            problems += [f"liveness: {run} {why}" for run, why in waiting.items()]
            break
        if still_s > _OPERATOR_S and world.may_wait_for_the_dead:
            _operate(world, waiting.values(), rather_drains)
        world.clock.run_for(0.25)
    for run in world.programs:
        problems += _close(world, run)
    if world.audit.recoveries > _RECOVERIES_PER_FAULT * (world.faults_begun + 1) * len(
        world.programs
    ):
        problems.append(f"{world.faults_begun} faults led to {world.audit.recoveries} recoveries")
    if _is_back_in_service(world):
        problems.append(f"{world.retired.name} was drained, and is in service again")
    return violations(world.history) + problems


def await_calm(world):
    """A fault that gives an order lasts until over half of the machines can confirm it."""
    began = world.clock.now

    def is_calm():
        mute = {machine for machine, _ in world.gone}
        mute.update(world.host(name).machine for name in world.replaced_disks)
        if world.clock.now - began > _ORDER_S and _lacks_a_quorum(world, mute):
            faults.replace_destroyed_machines(world)
        return not (world.faults or world.brewing)

    world.run_until(is_calm, limit_s=1000, every_s=0.25)


def _lacks_a_quorum(world, mute):
    """A machine that is drained for good loses its vote if it falls silent."""
    groups = [{*world.machines}]
    if world.retired and world.leader and world.leader.core.leader:
        voters = {name for each in world.leader.core.leader.registrar._voters() for name in each}
        if world.retired.name not in voters:
            groups.append({each.machine for each in world.hosts if each is not world.retired})
    return any(2 * len(mute & each) >= len(each) for each in groups)


def _operate(world, reasons, rather_drains):
    if rather_drains and all("`lockstep drain --give-up`" in each for each in reasons):
        faults.give_up_destroyed_machines(world)
    else:
        faults.replace_destroyed_machines(world)


def _is_back_in_service(world):
    if not world.retired_in_calm or world.destructions >= len(world.machines):
        return False
    world.clock.run_for(10)  # The last fault may have been the loss of the ledger.
    return world.retired.name not in world.leader.core.leader.membership.draining


def _results(world, run):
    """The keys of the published results, up to the first of which faults left no copy."""
    record, keys = world.audit.records[run], []
    for step in range(record.published + 1):
        key = rules.result_key(record, step)
        if key in world.audit.lost and not world.audit.holders(key):
            break
        keys.append(key)
    return keys


def _has_left_no_trace(world, run):
    on_disks = any(run in host.disk.records for host in world.hosts)
    in_ledger = RUNS_PREFIX + run in world.ledger.keys
    return world.audit.ledgers > 0 and not (on_disks or in_ledger)


def _awaited(world, run):
    record, status = world.audit.records.get(run), world.owners[run].status
    if record and world.lost_its_program(run):
        if _has_left_no_trace(world, run):
            is_told = world.owners[run].refusal.startswith("there is no run")
            return "" if is_told else "is gone with the ledger and every disk, and is still listed"
        is_told = status and ("uploads it again" in status.reason or not record.phase.active)
        return "" if is_told else "has lost its program, and does not say so"
    if record is None or status is None:
        return "was never submitted"
    if any(is_resumable(each) or not each.phase.stopped for each in (record, status.record)):
        return f"is {record.phase}: {status.reason}"
    keys = _results(world, run)
    if any(len(reader.lines) < len(keys) for reader in world.readers[run]):
        return "has results that a reader cannot get"
    if any(len(world.audit.holders(key)) < 2 for key in keys):
        return "has results with only one copy"
    return ""


def _close(world, run):
    record, program = world.audit.records.get(run), world.programs[run]
    if record is None:
        return
    found = {key: file for host in world.hosts for key, file in host.disk.results.items()}
    keys = (rules.result_key(record, step) for step in range(record.published + 1))
    lines = [value_of(found[key].blobs["result"]) for key in keys if key in found]
    expected = program.expected() if program.deterministic else None
    complete = record.phase is Phase.FINISHED
    if lost := re.search(r"step (\d+)'s snapshot is lost", record.error):
        complete = int(lost[1]) > record.published
        expected = expected and expected[: record.published + 1]
    world.history.append(Ended(world.audit.changed_at[run], run, lines, complete, expected))
    for failed in world.audit.failures[run]:
        if not _is_excused(world, failed, program):
            yield f"{run} failed: {failed.error}"
    for doubt in record.doubts:
        erred = [name in world.erring for name in doubt.nodes]
        if not (all(erred) if doubt.outvoted else any(erred)):
            yield f"{run} accuses a sound node: {doubt}"
    if record.phase is Phase.FINISHED and program.flaw:
        yield f"{run} finished, although its program {program.flaw}"


def _has_passed_a_remnant(world, record):
    """Whether the run went back, redid a lost result, and stands before a further lost one."""
    audit, step = world.audit, record.published + 1
    lost = (key for key in audit.lost if (key.run, key.kind) == (record.id, Kind.RESULT))
    steps = {key.step for key in lost if not audit.holders(key)}
    noted = {n for each in record.remnants for n in each.hashes}
    return step <= audit.published[record.id] and steps >= {step - 1, step} and step not in noted


def _is_excused(world, record, program):
    # A fault can deal the last of its four deaths to the task that is meant to crash.
    flawed = f"simulation task chunk failed in step {program.flawed_step}, partition 0,"
    killed = record.error.startswith(flawed) and "its worker was killed" in record.error
    if program.flaw and (
        _FLAWS[program.flaw] in record.error or (program.flaw == "crashes" and killed)
    ):
        return record.published == program.flawed_step - 1
    if "lost with every copy of its hash" in record.error:
        if _has_passed_a_remnant(world, record):
            return True
        return world.audit.ledgers > 0 and len(world.replaced_disks & {*record.archives}) >= 2
    if redone := _DIFFERS.match(record.error):
        step = int(redone[1])
        gone = any(key.run == record.id and key.step >= step for key in world.audit.lost)
        # With no ledger and no witness, that looks like a published result whose state was lost.
        audit, restarted_at = world.audit, min(world.host(n).started_at for n in record.keepers)
        blind = audit.replaced_at >= max([0, *audit.published_at[record.id][:step]])
        cut_short = blind and audit.stored_before_its_state(record.id, step, restarted_at)
        return not program.deterministic and (gone or cut_short)
    lost = re.match(r"every copy of partition (\d+) of step (\d+)'s (\w+).* is lost", record.error)
    if lost is None:
        return False
    kind = Kind.PIECE if lost[3] == "snapshot" else Kind.CARRY
    # A step whose stored result was published in its place is listed only in the way back.
    live = (*record.live, *(record.fallback.live if record.fallback else ()))
    key = structs.replace(record, live=live).key(kind, int(lost[2]), int(lost[1]))
    if key.step > record.reach:  # The ledger never heard of it, so the last attempt made it.
        key = structs.replace(key, generation=record.attempt)
    if world.audit.ledgers and not world.audit.holders(key):
        # A backup can name a step that was rightly deleted, when a later one was saved.
        later = (k for k in world.audit.lost if (k.run, k.kind) == (key.run, key.kind))
        return key in world.audit.lost or any(k.step > key.step for k in later)
    return key in world.audit.lost
