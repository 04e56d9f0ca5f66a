"""The controller that one would write first: it chases the progress of the whole cluster.

Five times a second it compares how far the two programs have come, and moves cores on every node
towards the one that is behind. It has no dead band, no hold time, no lending and no lag limit.
"""

import contextlib
import statistics
from unittest import mock

from lockstep.controller.core import controller
from lockstep.controller.core.leader import Leader
from lockstep.protocol import control
from lockstep.protocol.record import run_record, spec

POLICY = "grants"
_EVERY_S = 0.2
_LAG_WANTED = 1.0
_GAIN = 0.25  # Of a node's cores, for each step of error.
_NO_LIMIT_STEPS = 40


class NaiveLeader(Leader):
    _share = 0.5  # The simulation's.
    _steer_at = 0.0

    def tick(self, now):
        super().tick(now)
        gauges = [m.gauges for node in self.membership.up.values() for m in node.report.meters]
        if gauges and now >= self._steer_at:
            self._steer_at = now + _EVERY_S
            # A step is simulated when its last node is done. Analysis is counted by the tile.
            simulated = min(simulation.position for simulation, _ in gauges)
            analysed = statistics.fmean(analysis.position for _, analysis in gauges)
            error = _LAG_WANTED - (simulated - analysed)
            self._share = min(1.0, max(0.0, self._share + _GAIN * error))

    def _on_report(self, node, report, may_grant, now):
        super()._on_report(node, report, False, now)
        cores = min(max(round(self._share * node.cores), 1), node.cores - 1)
        shares = [control.Share(m.run, (cores, node.cores - cores)) for m in report.meters]
        if may_grant:
            grant = control.Grant(self.context.term.epoch, report.nonce, shares)
            self.membership.tell(node.member.name, grant)


@contextlib.contextmanager
def installed():
    with (
        mock.patch.object(controller, "Leader", NaiveLeader),
        mock.patch.object(run_record, "LAG_STEPS_MAX", _NO_LIMIT_STEPS),
        mock.patch.object(spec, "LAG_STEPS_MAX", _NO_LIMIT_STEPS),
    ):
        yield
