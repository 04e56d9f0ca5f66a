"""A run that cannot go on leaves its cores to the others."""

from lockstep.protocol.record import Phase
from tests.promises.checkers import RESUME_S
from tests.simulation.program import Program
from tests.simulation.stories import RUN
from tests.simulation.world import World


def test_others_have_the_cores_of_a_run_until_its_silent_machines_return():
    world = World(0, cores=[2] * 6, controllers=1)
    world.clock.run_for(6)
    for run in (RUN, "other"):
        world.submit(run, Program(6, 10_000, lambda *_: 2, tasks=4), "static:1")
    world.run_until(lambda: world.audit.published[RUN] >= 6, every_s=1)
    records, hosts = world.audit.records, world.hosts
    pairs = records[RUN].plan.layouts[-1].partner_of.items()
    pair = next(each for each in pairs if not records["other"].plan.holders.intersection(each))
    for name in pair:
        world.host(name).stop()

    def cores_of(run):
        tables = (host.agent.node.table for host in hosts if host.name not in pair)
        return sum(table.owned[run, side] for table in tables for side in (0, 1))

    world.run_until(lambda: cores_of("other") == 8, 60, every_s=1)
    assert records[RUN].phase is Phase.RECOVERING
    published = world.audit.published[RUN]
    for name in pair:
        world.host(name).start()
    world.run_until(lambda: world.audit.published[RUN] > published + 1, RESUME_S, every_s=1)
    world.run_until(lambda: records[RUN].plan.workers.isdisjoint(records["other"].plan.crew), 90)
    assert len(records["other"].plan.crew) <= 3 <= len(records[RUN].plan.crew)
