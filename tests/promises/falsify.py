"""Shows that a recorded history has enough in it for each promise to fail.

A recorder that sees too little passes every run. So each forgery changes what was really
recorded, as one broken promise would have, and the checkers must then say something new.
"""

from msgspec.structs import replace

from tests.promises import checkers
from tests.promises import history as h

FORGERIES = {}


def forgery(promise):
    def register(function):
        FORGERIES[function.__name__.replace("_", " ")] = promise, function

    return register


def uncaught(history):
    """The names of the forgeries that pass, or for which the history lacks the events."""
    missed = []
    for name, (promise, forge) in FORGERIES.items():
        check = checkers.PROMISES[promise]
        try:
            forged = forge(history)
        except IndexError:
            forged = history
        if set(check(forged)) <= set(check(history)):
            missed.append(name)
    return missed


def _middle(events):
    return events[len(events) // 2]


def _saved(history):
    """A snapshot that was published, and that no fault excuses."""
    published = len(h.of(history, h.Ended)[0].lines)
    whole = [each for each in checkers.saved_snapshots(history) if not each.destroyed]
    return [each for each in whole if each.step < published][-1]


def _changed(history, event, **changes):
    return [replace(each, **changes) if each is event else each for each in history]


def _with_lines(history, step, lines_for):
    """The final output has other lines in place of one."""
    end = h.of(history, h.Ended)[0]
    lines = [new for old in end.lines for new in (lines_for(old) if old.step == step else [old])]
    return _changed(history, end, lines=lines, expected=None, complete=True)


def _heal(history):
    """One after which nothing else happened for the 30 s that the promise allows."""
    history = [each for each in history if not isinstance(each, h.Ended)]
    return history, [each for each in h.of(history, h.Healed) if each.runs][-1]


@forgery("P1")
def another_snapshot_is_published(history):
    return _with_lines(history, _saved(history).step, lambda x: [replace(x, snapshot="0" * 32)])


@forgery("P1")
def a_saved_step_is_missing(history):
    unread = [each for each in history if not isinstance(each, h.Seen | h.Destroyed)]
    return _with_lines(unread, _saved(history).step, lambda line: [])


@forgery("P1")
def a_step_is_published_twice(history):
    return _with_lines(history, _saved(history).step, lambda line: [line, line])


@forgery("P1")
def a_saved_step_is_simulated_again(history):
    saved = _saved(history)
    copy = [each for each in h.of(history, h.Stored) if each.step == saved.step][-1]
    intact = [each for each in history if not isinstance(each, h.Destroyed)]
    return [*intact, replace(copy, generation=copy.generation + 1)]


@forgery("P1")
def the_trajectory_forks(history):
    return _with_lines(history, _saved(history).step, lambda x: [replace(x, parent="another")])


@forgery("P1")
def a_result_is_taken_back(history):
    seen = h.of(history, h.Seen)[-1]
    return _changed(history, seen, line=replace(seen.line, content="another"))


@forgery("P2")
def a_reader_skips_a_step(history):
    skipped = h.of(history, h.Seen)[0]
    return [each for each in history if each is not skipped]


@forgery("P2")
def a_reader_is_ahead_of_the_ledger(history):
    seen = _middle(h.of(history, h.Seen))
    return _changed(history, seen, at=h.of(history, h.Frontier)[0].at - 1)


@forgery("P2")
def an_earlier_result_is_denied(history):
    seen = _middle(h.of(history, h.Seen))
    return [*history, h.Denied(seen.at + 1, "latecomer", seen.run, seen.line.step - 1)]


@forgery("P3")
def a_step_is_saved_one_result_too_soon(history):
    """The copies are as they were seen. Only the result that is their credit comes later."""
    saved = _saved(history)
    look = [each for each in h.of(history, h.Frontier) if each.at > saved.saved_at][:1]
    return _changed(history, look[0], published=saved.step - checkers.LAG_MAX - 1)


@forgery("P4")
def a_node_runs_a_thread_too_many(history):
    running = _middle(h.of(history, h.Running))
    return _changed(history, running, threads=running.cores + 1)


@forgery("P5")
def a_node_gets_new_steps_while_it_is_cut_off(history):
    """It claims a cut for the whole of a run that went on."""
    worked = [each for each in h.of(history, h.Worked) if each.step is not None][-1]
    unhealed = [each for each in history if not isinstance(each, h.Healed)]
    return [*unhealed, h.Cut(h.of(history, h.Begun)[0].at - checkers.LINK_S, worked.node)]


@forgery("P5")
def the_analysis_does_not_return_to_a_healed_node(history):
    history, healed = _heal(history)
    gone = (healed.node, 1)
    return [x for x in history if not (isinstance(x, h.Worked) and (x.node, x.side) == gone)]


@forgery("P5")
def no_result_follows_a_heal(history):
    history, healed = _heal(history)
    return [each for each in history if not (isinstance(each, h.Seen) and each.at > healed.at)]
