"""Deals with the long tasks that a node's watch has sighted: ends, repeats or shares them."""

from collections.abc import Callable

from lockstep.node.core.effects import Effect, EndTask
from lockstep.node.core.hardware import Hardware
from lockstep.node.core.metrics.long_tasks import Sighting
from lockstep.node.core.run import NodeRun
from lockstep.node.core.scheduling.ready_queue import Item, OwnTask, Rerun, StolenTask
from lockstep.protocol.control import FromNode, Mishap


class Overruns:
    def __init__(
        self,
        here: str,
        hardware: Hardware,
        out: list[Effect],
        tell_leader: Callable[[FromNode], None],
    ) -> None:
        self._here = here
        self._hardware = hardware
        self._out = out
        self._tell_leader = tell_leader

    def on_overdue(self, run: NodeRun, seen: Sighting) -> None:
        """With each report, for as long as the task runs."""
        record, task = run.record, seen.task()
        if task is None or not self._has_workers(run):
            return
        is_orphan = isinstance(task, Rerun) and not run.is_current(task)
        if task.is_beaten or task.is_moot or is_orphan or task.is_obsolete(record):
            self._out.append(EndTask(record.id, seen.row.index))
            if not isinstance(task, Rerun):
                self._tell_leader(Mishap(record.id, record.generation, seen.untold_s(), hangs=True))
        elif self._is_in_the_way(run, task):
            if run.attempt and isinstance(task, Rerun) and task.is_check:
                run.attempt.reruns.put_off(task)
            else:
                task.is_moot = not isinstance(task, Rerun)  # Its asker must hear of the end.
            self._out.append(EndTask(record.id, seen.row.index))
        elif run.attempt and isinstance(task, OwnTask | StolenTask):
            run.attempt.overdue.on_overdue(task, seen.ran_s)

    def on_far_from_done(self, run: NodeRun, seen: Sighting) -> None:
        """Frees the core of a task from before a recovery, if nothing can use its outputs."""
        record, task = run.record, seen.item
        if run.attempt is None or task.lane in run.attempt.lanes or not self._has_workers(run):
            return
        if isinstance(task, OwnTask) and not task.is_obsolete(record):
            owner = record.plan.placement(task.step).owner(task.part.partition)
            if owner == self._here:  # The memo will hand them to this attempt.
                return
        self._out.append(EndTask(record.id, seen.row.index))

    def on_just_begun(self, run: NodeRun, seen: Sighting, now: float) -> None:
        """Shares a task or makes it ready again, lest a healed node wait a step for the next."""
        attempt = run.attempt
        if not (attempt and attempt.homecoming.volunteers and self._has_workers(run)):
            return
        is_needed = attempt.homecoming.is_needed_here(seen.item)
        if not (seen.is_weighty if is_needed else seen.has_far_to_go) or not (task := seen.task()):
            return
        is_own = isinstance(task, OwnTask) and task.may_go_to_healed and not task.crashes
        if not (is_own or isinstance(task, StolenTask)) or task.is_moot:
            return
        if (node := attempt.homecoming.claimant(task, now)) is None:
            return
        is_urgent = task.step <= run.record.published + 1 and run.is_current(task)
        if isinstance(task, OwnTask | StolenTask) and (is_needed or (is_urgent and not task.wide)):
            attempt.comparisons.run_beside(task, node)
            return
        self._out.append(EndTask(run.record.id, seen.row.index))
        task.is_moot = True
        attempt.overdue.on_ended(task)
        if isinstance(task, OwnTask) and run.is_current(task):
            task.inputs = task.message().inputs
            task.lane.push(OwnTask(task.lane, task.job))
        elif isinstance(task, StolenTask) and run.is_current(task):
            attempt.shipping.give_back(task, [], None, is_untried=True)

    def _has_workers(self, run: NodeRun) -> bool:
        return not (self._hardware.virtual and run.record.spec.sleeping)

    def _is_in_the_way(self, run: NodeRun, task: Item) -> bool:
        """Whether a spare run, wide or of a later step, may keep the next result from a core."""
        is_spare = isinstance(task, Rerun) or not run.is_current(task)
        waits = any(lane.waiting for lane in (run.attempt.lanes if run.attempt else ()))
        is_wide = isinstance(task, Rerun) and task.wide
        return is_spare and waits and (is_wide or task.step > run.record.published + 1)
