"""A linearizable store whose calls can time out, and whose swaps can land long after."""

from lockstep.controller.core.consensus.election import VACANT_KEY
from lockstep.controller.core.effects import Read
from tests.simulation.clock import Process

_GIVE_UP_S = 3.0


class Ledger(Process):
    def __init__(self, network, on_write):
        super().__init__(network.clock, "ledger")
        self.keys = {VACANT_KEY: b"1"}
        self.doubt = 0.0  # The share of calls that time out.
        self.outages = 0
        self._network = network
        self._on_write = on_write

    def call(self, caller, effect):
        random, network = self.clock.random, self._network
        if self.outages or not network.joins(caller, self) or random.random() < self.doubt:
            caller.after(random.uniform(0.05, _GIVE_UP_S), caller.on_ledger, effect, None)
            if network.passes(caller, self) and random.random() < 0.5:
                self.after(random.uniform(0, 2 * _GIVE_UP_S), self._apply, effect)
        else:
            self.after(0.001 + network.delay_s(), self._answer, caller, effect)

    def _answer(self, caller, effect):
        caller.after(self._network.delay_s(), caller.on_ledger, effect, self._apply(effect))

    def _apply(self, effect):
        keys = self.keys
        if isinstance(effect, Read):
            return {key: value for key, value in keys.items() if key.startswith(effect.prefix)}
        if any(keys.get(key) != value for key, value in effect.expect.items()):
            return False
        before = dict(keys)
        keys.update(effect.put)
        for key, value in effect.put.items():
            if value is None:
                del keys[key]
        for key in (key for key in effect.put if key in keys):
            self._on_write(key, before, keys)
        return True
