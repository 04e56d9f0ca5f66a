"""A snapshot that lacks its atoms' starting points finds them in its run's step 0."""

import msgspec
import pytest

import lockstep
from lockstep.apps.atoms.formats import branch, kept
from lockstep.apps.md.timestep.simulation import Simulation
from tests.apps.md.harness import NO_ANALYSIS, load, run
from tests.apps.md.test_md_displacement import KEYS, MELT, go_on

BRANCH = KEYS | {"input": "out/snapshots/step-000002.snapshot", "keep_counting": True, "steps": 1}


def test_after_steps_that_kept_nothing(tmp_path):
    for steps, keep_every in ((1, 2), (2, 0), (4, 2)):
        parent = go_on(tmp_path, **MELT, steps=steps, keep_every=keep_every)
    assert "starts" not in lockstep.read_snapshot(tmp_path / "out", 2).piece(0)
    assert run(tmp_path, **BRANCH)[0].msd == pytest.approx(parent["msd"], rel=1e-9)


def test_a_run_that_counted_from_step_0(tmp_path, monkeypatch):
    keys = MELT | {"analysis": NO_ANALYSIS, "steps": 4, "keep_every": 2}
    go_on(tmp_path, **keys)
    assert "count from timestep 60" in load(tmp_path, **BRANCH).description

    def as_of_0_2_0(stored, name):
        found = kept.Kept(stored, name)
        found.header = msgspec.structs.replace(found.header, time=None)
        return found

    monkeypatch.setattr(branch, "Kept", as_of_0_2_0)
    first, *_, last = run(tmp_path, **keys)
    lengths = kept.Kept(lockstep.read_snapshot(tmp_path / "out", 0), "").header.lengths
    moved = last.positions - first.positions + (last.images - first.images) * lengths
    assert run(tmp_path, **BRANCH)[0].msd == pytest.approx((moved**2).sum(axis=1).mean())


def test_origins_outlast_a_cleaner_of_the_ranks_folder(tmp_path, monkeypatch):
    parent, read = go_on(tmp_path, **MELT, steps=4, keep_every=2), Simulation._read

    def read_and_clean(self):
        shared = read(self)
        self._placement.domain.everyone(None)
        for each in () if self._rank.number else self._rank.scratch.glob("*.np[yz]"):
            each.unlink()
            (tmp_path / "cleaned").touch()
        self._placement.domain.everyone(None)
        return shared

    monkeypatch.setattr(Simulation, "_read", read_and_clean)
    assert run(tmp_path, **BRANCH)[0].msd == pytest.approx(parent["msd"], rel=1e-9)
    assert (tmp_path / "cleaned").exists()
