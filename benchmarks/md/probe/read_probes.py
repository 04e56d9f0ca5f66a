"""Explains a timestep from the files of `timestep/probe.py`: read_probes.py FOLDER [FIRST_STEP]"""

import collections
import pickle
import sys
from pathlib import Path

import numpy as np

BEGAN, CPU, QUEUE, MET, SENT, COMPUTED, HALOS, VOTED, MET_AGAIN, ENDED, CPU_END, QUEUE_END = range(
    12
)
np.set_printoptions(precision=2, suppress=True, linewidth=200)


def read(folder):
    runs = collections.defaultdict(lambda: collections.defaultdict(list))
    for path in Path(folder).rglob("*-*-*"):
        with path.open("rb") as file:
            while file.peek(1):
                note = pickle.load(file)
                runs[path.name.rpartition("-")[0], note["domains"]][note["step"]].append(note)
    return runs


def replay(work, partners):
    """The mean timestep if each domain waited only for its partners."""
    ends = np.zeros(len(work))
    for each in work.T:
        ends = ends + each
        ends = np.array([ends[[at, *others]].max() for at, others in enumerate(partners)])
    return ends.max() / work.shape[1]


def offsets(sent, arrived, partners):
    """Of the machines' clocks, if the quickest message between two takes as long each way."""
    pairs = [(a, b) for a, others in enumerate(partners) for b in others if a in partners[b]]
    least = {(a, b): (arrived[a] - sent[b]).min() for a, b in pairs}
    rows = np.eye(len(sent))
    found = [(least[a, b] - least[b, a]) / 2 for a, b in pairs]
    return np.linalg.lstsq(np.array([rows[a] - rows[b] for a, b in pairs]), found)[0][:, None]


def critical_path(began, sent, arrived, voted, partners):
    """Walks back from the end along whatever came last. Returns the ms a round of each kind."""
    at, spent = arrived[:, -1].argmax(), collections.Counter()
    for k in reversed(range(1, sent.shape[1])):
        end = max(arrived[at, k], voted[at, k])
        if voted[at, k] > arrived[at, k] + 0.05:
            spent["votes"] += voted[at, k] - arrived[at, k]
            end = arrived[at, k]
        sender = max([at, *partners[at]], key=lambda each: sent[each, k])
        spent["transit"] += end - sent[sender, k]
        spent["work"] += sent[sender, k] - began[sender, k]
        spent["between"] += began[sender, k] - max(arrived[sender, k - 1], voted[sender, k - 1])
        at = sender
    return {
        f"path: {x}": spent[x] / (sent.shape[1] - 1)
        for x in ("work", "transit", "votes", "between")
    }


def explain(notes):
    notes.sort(key=lambda each: (each["domain"], each["worker"]))
    crews = [[x for x in notes if x["domain"] == at] for at in range(notes[0]["domains"])]
    if not all(crews) or len({len(x["rounds"]) for x in notes}) > 1:
        return None
    r = np.array([x["rounds"] for x in notes]) / 1e6
    count = r.shape[1]
    turn = np.mean([x["ended"] - x["began"] for x in notes]) / 1e6 / count
    renew = [np.diff(x["renewals"].reshape(-1, 3)[:, :2]).sum() / 1e6 / count for x in notes]
    lists = [np.diff(x["lists"].reshape(-1, 4)[:, :2]).sum() / 1e6 / count for x in notes]
    done = np.maximum(r[..., HALOS], r[..., VOTED])
    rounds = [np.array([x["rounds"] for x in crew]) / 1e6 for crew in crews]
    work = np.array([x[..., COMPUTED].max(0) - x[..., MET].min(0) for x in rounds])
    halos = np.array([x[..., HALOS].max(0) - x[..., COMPUTED].max(0) for x in rounds]).clip(0)
    votes = np.array([x[0, :, VOTED] - x[..., HALOS].max(0) for x in rounds]).clip(0)
    sent = np.array([x[..., SENT].max(0) - x[..., MET].min(0) for x in rounds])
    period = np.array([x[0, :, MET_AGAIN] - x[..., BEGAN].min(0) for x in rounds])
    partners, slowest = [crew[0]["partners"] for crew in crews], work.argmax(0)
    times = [x[..., MET].min(0) for x in rounds], [x[..., SENT].max(0) for x in rounds]
    times += [x[..., HALOS].max(0) for x in rounds], [x[0, :, VOTED] for x in rounds]
    times = np.array(times) - np.array(times)[0, :, :1]
    began, left, arrived, voted = times - offsets(times[1], times[2], partners)
    latest = np.array([left[[at, *others]].max(0) for at, others in enumerate(partners)])
    own = np.array([left[others].max(0) for others in partners])
    path = critical_path(began, left, arrived, voted, partners)
    path |= {
        "transit, mean": (arrived - latest).mean(),
        "transit, median": np.median(arrived - own),
    }
    path |= {"held rows": np.mean([x["lists"][-1, 2] for x in notes if len(x["lists"])] or [0])}
    path |= {"rows sent": np.mean([x["lists"][-1, 3] for x in notes if len(x["lists"])] or [0])}
    path |= {
        "replay: even speeds": (work / work.mean(1, keepdims=True)).max(0).mean() * work.mean()
    }
    wall = (r[..., ENDED] - r[..., BEGAN]).sum()
    queue = (r[..., QUEUE_END] - r[..., QUEUE]).sum()
    return {
        "domains": len(crews), "ranks": len(notes), "rounds": count, "turn": turn,
        "renewals": len(notes[0]["renewals"]), "renewing": np.mean(renew),
        "listing": np.mean(lists), "listing, slowest": np.max(lists),
        "in rounds": (r[..., ENDED] - r[..., BEGAN]).mean(),
        "first meeting": (r[..., MET] - r[..., BEGAN]).mean(),
        "chunks": (r[..., COMPUTED] - r[..., MET]).mean(),
        "own links": (done - r[..., COMPUTED]).mean(),
        "second meeting": (r[..., MET_AGAIN] - done).mean(),
        "crew: work": work.mean(), "crew: median work": np.median(work),
        "crew: sent after": sent.mean(), "crew: for halos": halos.mean(),
        "crew: for votes alone": votes.mean(),
        "least wait of any crew": (halos + votes).min(0).mean(),
        "slowest crew: wait": (halos + votes)[slowest, range(count)].mean(),
        "slowest on average": work.mean(1).max(), "slowest median": np.median(work, 1).max(),
        "fastest median": np.median(work, 1).min(),
        "slowest of each round": work.max(0).mean(),
        "share of the commonest slowest": np.bincount(slowest).max() / count,
        "replay: partners": replay(work, partners),
        "partners": np.mean([len(x) for x in partners]),
        "median round": np.median(period), "p99 round": np.quantile(period, 0.99),
        "p99 work over median": np.quantile(work / np.median(work, 1, keepdims=True), 0.99),
        "share in the queue": queue / wall,
        "share stolen": 1 - ((r[..., CPU_END] - r[..., CPU]).sum() + queue) / wall,
        "before the first round": np.mean([x["rounds"][0, 0] - x["began"] for x in notes]) / 1e6,
        "after the last": np.mean([x["ended"] - x["rounds"][-1, ENDED] for x in notes]) / 1e6,
        "unix end": np.median([x["unix"] for x in notes]) % 1000,
    } | path  # fmt: skip


if __name__ == "__main__":
    for name, steps in read(sys.argv[1]).items():
        found = {step: row for step in sorted(steps) if (row := explain(steps[step]))}
        print(name, [*found])
        for key in next(iter(found.values()), ()):
            print(f"  {key:32}", np.array([row[key] for row in found.values()]))
