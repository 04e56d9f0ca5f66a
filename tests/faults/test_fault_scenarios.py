"""Each fault alone, and some overlapping pairs. `python -m tests.faults` draws many more."""

import itertools

import pytest

from lockstep.linux import landlock
from tests.faults import sandbox
from tests.faults.catalogue import FAULTS, MOMENTS
from tests.faults.scenario import Scenario, play


def _alone():
    variants = zip(
        itertools.cycle(MOMENTS),
        itertools.cycle(["uneven", "random", "uneven", "random", "uneven"]),
        itertools.cycle(["etcd", "sqlite", "sqlite", "sqlite", "etcd", "sqlite", "sqlite"]),
    )
    for seed, (name, fault) in enumerate(FAULTS.items()):
        moment, load, ledger = next(variants)
        yield Scenario(
            (name,), moment, load, "etcd" if "etcd" in fault.needs else ledger, seed=seed
        )


_OTHERS = """
cut_from_everything@saving,uneven,sqlite,1s,0
mute@peak_cost,random,sqlite,1s,0
cut_from_its_partner_one_way@saving,uneven,sqlite,1s,0
leaders_machine_dead@full_lag,random,etcd,shared,5s,0
leader_frozen+node_killed@saving,random,etcd,5s,0
controllers_killed+node_wiped@full_lag,random,sqlite,3s,0
ledger_lost+machine_dead@publishing,random,etcd,5s,0
member_killed+leader_cut_from_ledger@peak_cost,uneven,etcd,5s,0
disk_full+node_killed@rebuilding,random,sqlite,5s,0
deaf+copies_corrupted@recovering,uneven,sqlite,5s,0
client_killed+everything_killed@publishing,uneven,etcd,shared,1s,0
node_wiped+leader_killed@saving,md,sqlite,1s,0
cut_from_a_peer+workers_killed@publishing,md,etcd,5s,0
leader_frozen+agent_killed@any_time,dot,sqlite,3s,0
machine_dead@any_time,gang,sqlite,5s,0
cut_from_a_peer+workers_killed@publishing,gang,sqlite,5s,0
"""

SCENARIOS = [*_alone(), *map(Scenario.parse, _OTHERS.split())]


@pytest.mark.parametrize("scenario", SCENARIOS, ids=str)
def test_the_promises_hold(scenario, tmp_path, request):
    if scenario.needs_sandbox and not sandbox.available():
        pytest.skip("this needs user namespaces, ip and nft")
    if scenario.ledger == "etcd":
        request.getfixturevalue("etcd_program")
    sandbox.call(play, scenario, tmp_path)


@pytest.mark.skipif(not landlock.is_available(), reason="Linux has no Landlock")
@pytest.mark.parametrize(
    "scenario",
    ["node_wiped+workers_killed@saving,md,sqlite,1s,0", "agent_killed@any_time,gang,sqlite,3s,0"],
)
def test_they_hold_for_confined_runs(scenario, tmp_path):
    sandbox.call(play, Scenario.parse(scenario), tmp_path, True)
