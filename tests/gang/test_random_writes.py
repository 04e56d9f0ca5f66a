"""Whatever ranks write, and wherever they start again, the files are those of an unbroken run."""

import json
import random
import shutil

import pytest

import lockstep
from lockstep.output import ranks_files
from lockstep.protocol.gang import SHELF_VARIABLE
from lockstep.worker.gang.files import building, holding
from tests.gang import random_writes
from tests.gang.folders import contents_of
from tests.gang.programs import gang
from tests.gang.random_writes import INPUTS

RANKS = 4


def unbroken(folder, seed, steps):
    """In plain Python. Returns what the ranks found in each step, and the files after each."""
    for name, text in INPUTS.items():
        (folder / name).parent.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text)
    random_writes.start(folder, 0)
    found, files = [], []
    for step in range(steps):
        found.append([random_writes.step(folder, seed, step, rank) for rank in range(RANKS)])
        files.append(contents_of(folder))
    return found, files


def require_same(written, history):
    """Inputs appear only once they have changed. A copy that is set aside has saved bytes."""
    wanted, asides = history[-1], {name for name in written if ".before-step-" in name}
    for name in asides:
        assert written[name] in [each.get(name.partition(".before-step-")[0]) for each in history]
    holders = {name.rpartition("/")[0] for name in asides}
    holders |= {name[:at] for name in holders for at in range(len(name)) if name[at] == "/"}
    as_given = {name: text.encode() for name, text in INPUTS.items()} | {"in": None}
    for name in (written.keys() | wanted.keys()) - asides - holders:
        if name in written or name not in as_given or wanted[name] != as_given[name]:
            assert written.get(name, "absent") == wanted.get(name, "absent"), name


@pytest.mark.parametrize("seed", range(24))
def test_through_starts_on_any_nodes_and_any_fetches(folders, tmp_path, monkeypatch, seed):
    monkeypatch.setattr(holding, "PACK_BYTES", 100_000)
    monkeypatch.setattr(building, "_ROUND_BYTES", 200_000)
    if seed % 3 == 0:
        monkeypatch.setattr(holding, "IN_PIECES_BYTES_MAX", 150_000)
        monkeypatch.setenv(SHELF_VARIABLE, str(tmp_path / "packs"))
    draw, steps, ranks, ranks.inputs = random.Random(seed), 30, folders, INPUTS
    found, files = unbroken(tmp_path / "plain", seed, steps)
    saved = 0  # A fault takes back up to three steps, and never a published one.
    while saved < steps:
        count = draw.randint(1, RANKS)
        nodes = [*range(count), *draw.choices(range(count), k=RANKS - count)]
        ranks.start(saved, draw.sample(nodes, RANKS))
        for rank, path in enumerate(ranks.paths):
            random_writes.start(path, rank)
        ranks.look()
        for step in range(saved, last := min(steps, saved + draw.randint(0, 9))):
            seen = [random_writes.step(path, seed, step, n) for n, path in enumerate(ranks.paths)]
            assert seen == found[step]
            assert not ranks.end_step()
        saved = max(saved, last - draw.randint(0, 3))
        del ranks.lines[saved:]
        if saved and (draw.random() < 0.6 or saved == steps):
            command = draw.choice(["fetch", "fetch", "remove all", "remove one"])
            if command == "remove all":
                shutil.rmtree(ranks.out / "written", ignore_errors=True)
            elif command == "remove one":
                (ranks.out / "written/log").unlink(missing_ok=True)
            require_same(ranks.fetch(), files[:saved])
            assert not [*ranks_files.flaws(ranks.out, reads=True)]


ON_RANKS = """
import random_writes
for name in random_writes.INPUTS:
    lockstep.input_file(name)
def main(rank):
    random_writes.start(".", rank.number)
    for step in rank.steps():
        step.save("x", random_writes.step(".", {seed}, step.number, rank.number))
        if {faults}.get(step.number) == rank.number and not (HERE / f"{{step.number}}").exists():
            (HERE / f"{{step.number}}").touch(), os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.parametrize(("seed", "where"), [(100, "local"), (101, "cluster")])
def test_through_kills_and_resumes_of_real_ranks(request, tmp_path, seed, where):
    draw, out = random.Random(seed), tmp_path / "out"
    found, files = unbroken(tmp_path / "plain", seed, 24)
    for name, text in INPUTS.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)
    shutil.copy(random_writes.__file__, tmp_path)
    faults = {step: draw.randrange(RANKS) for step in draw.sample(range(24), 2)}
    for steps, nodes in ((8, 2), (16, 1), (24, 3)):
        path = gang(tmp_path, ON_RANKS.format(seed=seed, faults=faults), RANKS, steps, mpi=False)
        if where == "local":
            lockstep.run(path, out=out, nodes=max(2, nodes), cores=2, virtual_cores=True).wait()
        elif steps == 8:
            run = request.getfixturevalue("cluster").submit(path, nodes_min=2)
        else:
            run.resume(path)
        where == "local" or run.fetch(out, follow=True)
        require_same(contents_of(out / "written"), files[:steps])
    lines = map(json.loads, (out / "results.jsonl").read_text().splitlines())
    assert [line["x"] for line in lines] == found
