"""Decides whether a task that has raised or lost its worker is tried again, or fails its run."""

from collections.abc import Callable

from lockstep.node.core.run import KILLED, TRIES_MAX, NodeRun
from lockstep.node.core.scheduling.ready_queue import (
    GangTurn,
    Item,
    OwnTask,
    Rerun,
    StolenTask,
    Unfolding,
)
from lockstep.protocol.control import FromNode, Mishap
from lockstep.protocol.graph import START, Side
from lockstep.protocol.work import CRASHES_MAX, KILLS_MAX, STARVED

_STARVED_MAX = 2  # Like `TRIES_MAX`, for workers that ran out of memory.
_FORK_S = 0.02
_LESS_MEMORY = ". Use smaller partitions, or fewer cores on each node."


class TaskFailures:
    def __init__(self, here: str, cores: int, tell_leader: Callable[[FromNode], None]) -> None:
        self._here = here
        self._cores = cores
        self._tell_leader = tell_leader

    def on_crashed(self, run: NodeRun, item: Item, cause: str | None, now: float) -> None:
        """`cause` is None for a task that was only waiting in the worker that died."""
        item.crashed(to_blame=cause is not None)
        is_starved = cause == STARVED
        tries = KILLS_MAX if cause is None or KILLED.match(cause) else CRASHES_MAX
        most = _STARVED_MAX if is_starved else TRIES_MAX
        if isinstance(item, GangTurn):
            self.on_raised(run, item, f"its launcher {cause or 'has ended'}", tries=tries)
        elif isinstance(item, StolenTask | Rerun) or item.crashes >= most:
            error = f"its worker {cause}, {most} times{_LESS_MEMORY * is_starved}"
            self.on_raised(run, item, error, False, tries, may_be_local=True)
        elif cause is None or is_starved or run.attempt is None:
            item.lane.push(item)
        else:
            peers = run.attempt.reruns.peers() if item.crashes == 1 else []  # For its second try.
            if not run.attempt.shipping.pass_on(item, peers, now):
                item.lane.push(item)
            lost_s = min(item.predicted_s / 2 + _FORK_S, 1.0) / self._cores
            self._tell_leader(Mishap(run.record.id, run.record.generation, lost_s, hangs=False))

    def on_void(self, run: NodeRun, item: Item) -> None:
        """Nobody is to blame, and it counts as no try."""
        assert run.attempt is not None
        item.is_void = False
        if isinstance(item, GangTurn):
            run.repeat_turn(item)
        elif isinstance(item, StolenTask):
            run.attempt.shipping.give_back(item, [], None, is_untried=True)
        elif isinstance(item, Rerun):
            run.attempt.reruns.on_ended(item, None)
        else:
            item.lane.push(item)

    def on_raised(
        self,
        run: NodeRun,
        item: Item,
        error: str,
        out_of_memory: bool = False,
        tries: int = 1,
        may_be_local: bool = False,
    ) -> None:
        """If the cause `may_be_local` to this machine, the task gets another."""
        assert run.attempt is not None
        if isinstance(item, Rerun):
            run.attempt.reruns.on_ended(item, None)
            return
        if isinstance(item, StolenTask):
            run.attempt.shipping.give_back(item, [], None)
            return
        if out_of_memory and not run.attempt.board.refused:  # The machine itself has refused.
            tries, may_be_local = max(tries, CRASHES_MAX), True
        if isinstance(item, GangTurn) and run.attempt.gang:
            if not (out_of_memory and run.retreats()):
                run.attempt.gang.on_lost(item, error, tries)
            return
        if out_of_memory and run.attempt.shipping.let_go():
            item.lane.push(item)
            return
        if out_of_memory and run.memo.nbytes:
            run.memo.give_up()
            item.lane.push(item)
            return
        if out_of_memory and run.retreats():
            return
        if isinstance(item, Unfolding):
            verb = "simulate" if item.lane.side is Side.SIMULATION else "analyse"
            what, partition = f"{'start' if item.step == START else verb}()", item.partition
        else:
            assert isinstance(item, OwnTask)
            what, partition = f"{item.lane.side} task {item.name}", item.part.partition
        when = "at the start" if item.step == START else f"in step {item.step}"
        where = f"{when}, partition {partition}, on {self._here}"
        retry = f"{what} of partition {partition}" * may_be_local
        run.fail(
            item.step,
            f"{what} failed {where}:\n{error}",
            has_inputs=True,
            retry=retry,
            is_kill=tries == KILLS_MAX,
        )
