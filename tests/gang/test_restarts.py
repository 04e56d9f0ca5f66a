"""Ranks that start again go on as if they had never stopped."""

import pytest

from tests.gang.programs import gang, values

WALK = """
def main(rank):
    random, ballast = np.random.default_rng(), np.zeros(1 << 20)
    x = rank.restored.get("place", 0.0)
    {before}
    for step in rank.steps():
        if not step.is_replay and step.number == 20:
            return
        if step.number == 15:
            die_once()
        start, x = x, x + {stride}
        step.save("x", [start, x, step.wants_state], checked=False)
        {more}
        step.save_state("place", x)
        step.save_state("ballast", ballast)
"""
CHECKED = "step.save('seen', x)"


def walk(cluster, folder, before="", stride="1", more=CHECKED, **options):
    """Rank 0's start, end and `wants_state` in each step. The run's length repays a trial."""
    code = WALK.format(before=before, stride=stride, more=more)
    run = cluster.submit(gang(folder, code, steps=10**6, mpi=False, **options))
    steps = [each[0] for each in values(run)]
    assert len(steps) == 20
    assert [each[0] for each in steps[1:]] == [each[1] for each in steps[:-1]]
    return steps


def test_by_default_every_step_has_a_state(cluster, tmp_path):
    steps = walk(cluster, tmp_path, stride="(random.normal() if step.number > 9 else 1)")
    assert all(has_state for *_, has_state in steps)


@pytest.mark.parametrize(
    "way",
    [
        {"before": "rank.replay_may_differ = True", "stride": "random.normal()"},
        {"more": "step.save('number', step.number)", "stride": "random.normal()"},
        {"more": "", "stride": "(random.normal() if step.number > 9 else 1)"},
        {"more": f"{CHECKED}; assert not step.is_replay"},
    ],
    ids=["a waiver", "only the state differs", "nothing is checked", "the trial fails"],
)
def test_no_state_is_left_out_without_proof(cluster, tmp_path, way):
    steps = walk(cluster, tmp_path, **way, replay=True)
    assert all(has_state for *_, has_state in steps[:15])


def test_a_replay_may_save_further_values(cluster, tmp_path):
    before = "is_changed = (HERE / 'died').exists()"
    more = f"{CHECKED}; is_changed and step.save('further', 1)"
    walk(cluster, tmp_path, before, more=more, replay=True)


@pytest.mark.parametrize("replay", [False, True])
def test_idle_ranks_stay_idle(cluster, tmp_path, replay):
    more = f"{CHECKED}; rank.is_idle |= step.number == 9"
    steps = walk(cluster, tmp_path, stride="rank.all_are_idle", more=more, replay=replay)
    assert steps[-1][1] == 10


@pytest.mark.parametrize("options", [{}, {"ranks_max": 3}], ids=["fixed", "elastic"])
def test_ranks_that_have_left_go_on_only_with_more_steps(cluster, tmp_path, options):
    code = """
    def main(rank):
        while step := rank.begin_step():
            for partition in rank.partitions:
                step.save("x", step.number, partition=partition)
            rank.end_step()
            if step.number == 2:
                return
    """
    run = cluster.submit(path := gang(tmp_path, code, steps=5, mpi=False, **options))
    assert len(values(run)) == 3
    run.resume(path)
    assert len(values(run)) == 3
    run.resume(gang(tmp_path, code, steps=6, mpi=False, **options))
    assert len(values(run)) == 6


def test_ranks_that_replay_find_the_files_of_the_last_saved_step(cluster, tmp_path):
    write = "step.is_replay or rank.number or print(step.number, file=open('log', 'a'), flush=True)"
    steps = walk(cluster, tmp_path, more=f"{CHECKED}; {write}", replay=True)
    assert not all(has_state for *_, has_state in steps[:15])
    cluster.runs()[-1].fetch(tmp_path / "out")
    assert (tmp_path / "out/written/log").read_text().split() == [*map(str, range(20))]
