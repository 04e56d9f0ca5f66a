"""The rules that keep results. The audit applies them to every change of a disk or the ledger."""

from lockstep.protocol.record import Key, Kind, Phase
from tests.simulation.program import extents_of


def check_write(world, old, record, machines, began_at):
    """`machines` are those that have ever had a copy, by key. The old attempt `began_at`."""
    if old.phase is Phase.RUNNING and record.published > old.published:
        _check_fate(old, record, machines)
        _check_seals(world, record, began_at)
    for step in range(old.published + 1, record.published + 1):
        _check_due(world, record, step, machines)
    if old.fallback and not record.fallback and record.published > old.fallback.published:
        _check_way_back(world, old, record, machines)
    if record.attempt > old.attempt:
        _check_served(world, record)


def check_company(world, record, host, key):
    """The last result moves with partition 0: no new holder gets the state after it first."""
    if key in host.disk.inherited:  # It came before the disk was put back, and was checked then.
        host.disk.inherited.remove(key)
        return
    result = record.key(Kind.RESULT, key.step, 0)
    if key.step == record.published and key == record.key(Kind.CARRY, key.step, 0):
        others = [each for each in world.hosts if each is not host and key in each.disk.files]
        if others and all(result in each.disk.results for each in others):
            assert result in host.disk.results, f"{host.name} got {key} without its result"


def check_files(world, host, key, machines):
    """Wherever a result is, all that it names has been on two machines, with those very bytes."""
    for extent in extents_of(host.disk.results[key].blobs["result"]):
        named = Key(key.run, key.step, Kind.WRITTEN, extent.partition, key.generation)
        least = 1 if (key.run, key.generation) in world.audit.alone else 2
        assert len(machines[named]) >= least, f"{key} was stored before {named}"
        assert world.audit.written[named].blobs[extent.block].digest == extent.digest


def _check_due(world, record, step, machines):
    """The record tells the homes of every written copy, and of none that was never made."""
    keys = [record.key(Kind.WRITTEN, step, each) for each in range(record.spec.partitions)]
    if step in record.written:
        assert all(machines[key] for key in keys), f"step {step} lacks a written copy"
    else:
        assert not world.programs[record.id].writes(step), f"step {step}'s files are forgotten"


def _check_fate(old, record, machines):
    """No machines can take a new result with them and leave every piece of its step."""
    key, member = record.key(Kind.RESULT, record.published, 0), old.plan.member
    pairs = old.plan.layout(key.step).partner_of.items()
    covered = ({member[name].machine for name in pair if name} <= machines[key] for pair in pairs)
    assert any(covered), f"{key} was published before both holders of some piece had it"


def _check_seals(world, record, began_at):
    """Every holder's disk has a new result's seal, unless a fault has replaced the disk since."""
    for host in map(world.host, record.plan.layout(record.published).all_holders):
        theirs = host.disk.records.get(record.id)  # It may have come from a forgotten ledger.
        if host.mounted_at < began_at and not (theirs and theirs.published >= record.published):
            hashes = [each.receipt.hash for each in host.disk.seals(record.id)]
            assert record.chain in hashes, f"{host.name} has no seal of result {record.published}"


def _check_way_back(world, old, record, machines):
    """What a recovery has published can be made again, until it has been on two machines."""
    for step in range(max(old.fallback.published + 1, record.first_result), record.published + 1):
        key = record.key(Kind.RESULT, step, 0)
        is_safe = len(machines[key]) > 1 or key in world.audit.lost
        assert is_safe, f"{key} has only ever had one copy, and no way back"


def has_given_up(world):
    """A leader obeys that order before the ledger has it."""
    leader = world.leader and world.leader.core.leader
    return world.audit.given_up or bool(leader and leader.membership.given_up)


def _check_served(world, record):
    """A new attempt keeps every result that any disk would serve, or compares its own with it."""
    leader = world.leader and world.leader.core.leader
    given_up = leader.membership.given_up if leader else ()
    sealed = {
        each.receipt.step
        for host in world.hosts
        if host.name not in given_up
        for each in host.disk.seals(record.id)
    }
    for host in world.hosts:
        theirs = host.disk.records.get(record.id)
        for step in range(record.published + 1, theirs.published + 1 if theirs else 0):
            if host.name in given_up and step not in sealed:
                break  # Only machines that the operator gave up have any sign of it.
            key = Key(record.id, step, Kind.RESULT, 0, theirs.era(step))
            known = (*record.pledged, *(each for each, _ in record.replaced))
            is_kept = key not in host.disk.results or any(each <= step for each in known)
            assert is_kept, f"{host.name} can serve {key}, and the run goes on without it"
