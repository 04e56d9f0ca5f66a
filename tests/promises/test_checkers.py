"""Each checker passes a good history, and names what is wrong with a bad one."""

import pytest

from tests.promises import history as h
from tests.promises.checkers import violations


def line(step, snapshot=7):
    return h.Line(step, f"result {step}", f"{snapshot:032x}", f"state {step}", f"state {step - 1}")


def saved(at, step, machines="ab", generation=1):
    piece = ("r", step, 0, generation)
    return [h.Stored(at, *piece, each, f"n{n}", "7") for n, each in enumerate(machines)]


def ended(*lines):
    return h.Ended(99, "r", list(lines))


HEALED = [h.Cut(1, "n0"), h.Healed(5, "n0", ["r"]), h.Worked(6, "n0", "r", 0)]
SHARED = [h.Cut(1, "n0"), h.Healed(5, "n0", ["r", "q"], True), h.Worked(6, "n0", "r", 0)]
ANALYSED = h.Worked(6, "n0", "r", 1)
SEEN = h.Seen(34, "ann", "r", line(0))
REDONE = ended(h.Line(0, "another result", line(0).snapshot))
CUT = [h.Cut(1, "n0"), h.Frontier(7, "r", 10)]
DENIED = h.Denied(60, "bob", "r", 0)

AGAIN = ("ann", "r", line(0))
GONE = h.ResultDestroyed(35, "r", line(0))
OLD_GRANT = h.Granted(5, "n0", 32, 32, epoch=1)

GOOD = {
    "both copies of a result were destroyed": [*saved(1, 0), SEEN, GONE, ended(line(1))],
    "a reader goes back after a retraction": [SEEN, h.Retracted(35, "r", 0), h.Seen(36, *AGAIN)],
    "a whole run": [*saved(1, 0), h.Seen(2, "ann", "r", line(0)), ended(line(0))],
    "two copies on one machine save nothing": [*saved(1, 0, "aa"), ended()],
    "both copies destroyed": [*saved(1, 0), h.Destroyed(2, "n0"), h.Destroyed(2, "n1"), ended()],
    "a lag of three": [*saved(1, 2), h.Frontier(2, "r", -1)],
    "resumed in time": [*HEALED, h.Worked(34, "n0", "r", 1), SEEN],
    "a result came just after a look": [
        h.Frontier(0.99, "r", -1),
        *saved(1, 3),
        h.Frontier(2, "r", 0),
    ],
    "a step with one copy is simulated again": [*saved(1, 0, "a"), *saved(2, 0, generation=2)],
    "the user let a result be replaced": [*saved(1, 0), SEEN, h.Retracted(40, "r", 0), REDONE],
    "a reader begins later": [h.Joined(1, "ann", "r", 1), h.Seen(2, "ann", "r", line(1))],
    "a failed run denies what it gives up": [SEEN, DENIED, h.Retracted(61, "r", 0)],
    "a reader asked too early": [h.Denied(33, "bob", "r", 0), SEEN],
    "a node that is cut off uses up its credit": [*CUT, h.Worked(9, "n0", "r", 0, 14)],
    "it works for another run": [*SHARED, h.Worked(7, "n0", "q", 1), ended()],
    "only analysis is left": [h.Healed(5, "n0", ["r"], True, ["r"]), ANALYSED],
    "another fault came between": [*HEALED, h.Disturbed(20)],
}

BAD = {
    "a result that was not the destroyed one is missing": ("P2", [GONE, ended(line(2))]),
    "a step is missing that was saved after the run had got over a loss": (
        "P1",
        [
            *(*saved(1, 0), h.Destroyed(2, "n0"), h.Destroyed(2, "n1")),
            *(*saved(3, 0, generation=2), *saved(4, 1, generation=2)),
            ended(line(0, snapshot=8)),
        ],
    ),
    "a destroyed result was replaced": ("P1", [SEEN, GONE, REDONE]),
    "a reader goes back": ("P2", [SEEN, h.Seen(36, *AGAIN)]),
    "a lost ledger's leader still grants": ("P4", [h.Elected(4.9, 2, ledger=1), OLD_GRANT]),
    "a run that fell back does not simulate": (
        "P5",
        [h.Healed(5, "n0", ["r"], True, ["r"]), ANALYSED, h.Rewound(7, "r")],
    ),
    "the analysis that is left does not resume": ("P5", [h.Healed(5, "n0", ["r"], True, ["r"])]),
    "another run still simulates": ("P5", [h.Healed(5, "n0", ["r", "q"], True, ["r"]), ANALYSED]),
    "a saved step is missing": ("P1", [*saved(1, 0), h.Destroyed(2, "n0"), ended()]),
    "a saved step was simulated again": ("P1", [*saved(1, 0), ended(line(0, snapshot=8))]),
    "it gave the same bytes": ("P1", [*saved(1, 0), *saved(2, 0, "a", 2), ended(line(0))]),
    "an earlier result was replaced too": ("P1", [SEEN, h.Retracted(40, "r", 1), REDONE]),
    "a result was replaced once more": ("P1", [h.Retracted(30, "r", 0), SEEN, REDONE]),
    "a snapshot was replaced with its result": (
        "P1",
        [*saved(1, 0), h.Retracted(2, "r", 0), ended(line(0, snapshot=8))],
    ),
    "it is denied after the loss of a disk": ("P2", [SEEN, h.Destroyed(40, "n9"), DENIED]),
    "its replacement is denied": ("P2", [h.Retracted(30, "r", 0), SEEN, DENIED]),
    "a reader is denied a result": ("P2", [SEEN, h.Denied(35, "bob", "r", 0)]),
    "it is denied before the run stops": ("P2", [SEEN, DENIED, h.Retracted(70, "r", 0, 65)]),
    "new work while cut off": ("P5", [*CUT, h.Worked(9, "n0", "r", 0, 15)]),
    "both programs work, and no result comes": ("P5", [*HEALED, ANALYSED]),
    "a step is there twice": ("P1", [ended(line(0), line(0))]),
    "a broken trajectory": ("P1", [ended(line(0), h.Line(1, "", None, "x", "y"))]),
    "a wrong answer": ("P1", [h.Ended(9, "r", [line(0)], expected=["right"])]),
    "a result was taken back": ("P1", [h.Seen(2, "ann", "r", line(0)), ended()]),
    "a reader skips a step": ("P2", [h.Seen(2, "ann", "r", line(1))]),
    "a reader is early": ("P2", [h.Seen(2, "ann", "r", line(0)), h.Frontier(3, "r", -1)]),
    "a lag of four": ("P3", [*saved(1, 3), h.Frontier(2, "r", -1)]),
    "too many threads": ("P4", [h.Running(1, "n0", 32, 60)]),
    "too large a grant": ("P4", [h.Granted(1, "n0", 32, 33)]),
    "a stale grant": ("P4", [h.Elected(1, 2), h.Granted(2, "n0", 32, 32, 1)]),
    "a grant while cut off": ("P5", [h.Cut(1, "n0"), h.Granted(2, "n0", 32, 32)]),
    "resumed late": ("P5", [*HEALED, h.Worked(36, "n0", "r", 1), SEEN]),
    "one of two runs ended": ("P5", [*SHARED, ended()]),
}


@pytest.mark.parametrize("name", GOOD)
def test_good_history_passes(name):
    assert violations([h.Begun(0, "r", 1), *GOOD[name]]) == []


@pytest.mark.parametrize("name", BAD)
def test_bad_history_is_caught(name):
    promise, events = BAD[name]
    assert promise in {each[:2] for each in violations([h.Begun(0, "r", 1), *events])}


def test_a_saved_history_reads_back(tmp_path):
    events = [event for _, each in BAD.values() for event in each]
    h.save(events, tmp_path / "history.jsonl")
    assert h.load(tmp_path / "history.jsonl") == events
