"""The simulated shell of the production `Controller`. It mirrors `lockstep.controller.server`."""

import functools
import itertools

from lockstep.controller.core import effects
from lockstep.controller.core.controller import TICK_S, Controller
from lockstep.protocol.control import Grant
from tests.simulation.clock import Shell

VERSION = "simulated"
PORT = 1
_UNIX_S = 1.8e9


class ControllerProcess(Shell):
    def __init__(self, world, name):
        super().__init__(world.clock, name)
        offset_s = _UNIX_S - self.offset_s if world.has_right_clocks else 0.0
        random = self.clock.random
        self.core = Controller(
            name, VERSION, lambda: f"{random.getrandbits(64):x}", offset_s, world.is_jobs
        )
        self._world = world
        self._links = {}
        self._renewals = []
        self._ticked = False
        self._ids = itertools.count()
        world.network.listeners[name, PORT] = self
        self.after(self.clock.random.uniform(0, TICK_S), self._tick)

    def accept(self, end, caller):
        link = next(self._ids)
        self._links[link] = end
        end.on_message = functools.partial(self._on_message, link, getattr(caller, "user", None))
        end.on_close = functools.partial(self._on_closed, link)

    def on_ledger(self, effect, outcome):
        effect.then(outcome, self.now)
        self.wake()

    def settle(self):
        world = self._world
        renewals, self._renewals = self._renewals, []
        for effect in renewals + self.core.settle(self.now):
            match effect:
                case effects.Tell() if end := self._links.get(effect.link):
                    if world.scrambling and isinstance(effect.message, Grant):
                        self._scramble(end, effect.message)
                    else:
                        end.send(effect.message)
                case effects.Close() if end := self._links.get(effect.link):
                    end.close()
                case effects.Read() | effects.Swap():
                    world.ledger.call(self, effect)
                case effects.HandOn():
                    self.after(0.1, self._hand_on, effect)
                case effects.Note():
                    world.log(f"{self.machine}: {effect.text}")
        if self._ticked:
            self._ticked = False
            self.core.validate()

    def _hand_on(self, effect):
        effect.then(self._world.hand_on(effect.note))
        self.wake()

    def _scramble(self, end, grant):
        """Delivers a grant late, twice and out of order, as no single link would."""
        node = end.other.process
        if self._world.network.passes(self, node):
            for _ in range(2):
                node.after(4 * self.clock.random.random() ** 3, end.other.on_message, grant)

    def _tick(self):
        self.core.on_tick(self.now)
        self._ticked = True
        self._renewals += filter(None, [self.core.election.renewal(self.now)])
        self.wake()
        self.after(TICK_S, self._tick)

    def _on_message(self, link, user, message):
        if user is None:
            self.core.on_node(link, message, self.now)
        else:
            self.core.on_request(link, user, message, self.now)
        self.wake()

    def _on_closed(self, link):
        del self._links[link]
        self.core.on_closed(link)
