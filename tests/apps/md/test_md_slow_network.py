"""Where messages are slow, `md` spares itself links, ballots and large halos."""

import itertools

import numpy as np
import pytest

from lockstep.apps.md.timestep import legs, post, roll, tuning
from lockstep.apps.md.timestep.post import Post
from tests.apps.md.harness import run
from tests.apps.md.test_md_timestep import MELT, bytes_of


def test_a_thick_skin_is_not_chosen_for_the_waits_of_renewals():
    def settled(skin):
        """As measured on 64 machines, where ranks work for a fifth of the time."""
        for _ in range(10):
            renewing_s = 1.6 / skin
            times = tuning.Times(9 + renewing_s, 7 + renewing_s, 0, renewing_s, 45 / skin)
            skin = tuning.Record(np.zeros(1)).after([times], [1]).best_skin(skin, 8, sifts=True)
        return skin

    assert 1.2 < settled(1) < 3
    assert 1.2 < settled(6.5) < 4.5


def test_all_links_are_made_at_the_launch(tmp_path, monkeypatch):
    def noting(self, *given):
        before = len(self.links)
        lanes = open_lanes(self, *given)
        (tmp_path / ("late" if len(self.links) > before else "ready")).touch()
        return lanes

    open_lanes, keys = Post.open_lanes, MELT | {"steps": 2}
    monkeypatch.setattr(Post, "open_lanes", noting)
    ahead = bytes_of(run(tmp_path, (5, 2), **keys))
    assert (tmp_path / "ready").exists() and not (tmp_path / "late").exists()
    monkeypatch.setattr(post, "_CREWS_AHEAD_MAX", 0)
    assert bytes_of(run(tmp_path, (5, 2), **keys)) == ahead
    assert (tmp_path / "late").exists()


@pytest.mark.parametrize("sizes", [[7] * 64, [32] * 512, [1] * 518, [32, 1, 7, 16] * 30])
def test_both_ends_make_the_same_links_and_not_too_many(sizes):
    class Rank:
        def __init__(self, number):
            self.number = number

        def connect(self, peers):
            return {peer: type("Link", (), {"addresses": [0] * 4}) for peer in peers}

    ends = np.cumsum([0, *sizes]).tolist()
    crews = [range(first, end) for first, end in itertools.pairwise(ends)]
    links = [[Post(Rank(each), crews).links for each in ranks] for ranks in crews[:4]]
    for here, crew in enumerate(links):
        assert sum(map(len, crew)) <= 512 and max(map(len, crew)) <= 80
        for seat, own in enumerate(crew):
            assert all(here in links[other][seat] for other in own if other < len(links))


def test_legs_grow_with_the_price_of_a_muster(tmp_path, monkeypatch):
    def longest(price_s):
        def priced(self, *given):
            self._price_s = price_s
            return begin(self, *given)

        def noting(self, *given):
            outcome = run_legs(self, *given)
            with (tmp_path / f"legs {price_s}").open("a") as file:
                print(int(self._plan[legs._LEG]), file=file)
            return outcome

        monkeypatch.setattr(roll.Roll, "begin", priced)
        monkeypatch.setattr(legs.Legs, "run", noting)
        run(tmp_path, (2, 1), **MELT | {"dt": 1e-5, "steps": 3, "timesteps_per_step": 30})
        return np.loadtxt(tmp_path / f"legs {price_s}").max()

    begin, run_legs = roll.Roll.begin, legs.Legs.run
    monkeypatch.setattr(roll, "_LEG_S_MIN", 0)
    assert longest(0) <= 2 < longest(60)
