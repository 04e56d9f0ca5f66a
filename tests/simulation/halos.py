"""The simulated links between boards. It mirrors `lockstep.node.halo_links`."""

import functools

from lockstep.net.dial import SILENCE_S
from lockstep.node.core import events
from lockstep.protocol.peer import HaloHello


class HaloLinks:
    def __init__(self, agent, network):
        self._agent = agent
        self._network = network
        self._sending = {}  # Each end's order.
        self._receiving = {}  # Each end's generation, and what waits for its board.
        self._boards = {}

    def connect(self, order):
        peer = order.peer
        end = self._network.dial(self._agent, (peer.host, peer.port), SILENCE_S, None, None)
        end.on_close = functools.partial(self._on_ended, end)
        here = self._agent.node.me.name
        end.send(HaloHello(peer.incarnation, order.run, order.generation, here))
        self._sending[end] = order

    def accept(self, end, hello):
        if hello.incarnation != self._agent.node.me.incarnation:
            end.close()
            return
        self._receiving[end] = ((hello.run, hello.generation), [])
        end.on_message = functools.partial(self._on_blocks, end)
        end.on_close = functools.partial(self._receiving.pop, end, None)

    def follow(self, boards):
        ended, self._boards = self._boards.keys() - boards.keys(), boards
        for end, order in list(self._sending.items()):
            if (order.run, order.generation) not in boards:
                end.close(lose_unsent=True)
        for end, (generation, _) in list(self._receiving.items()):
            if generation in ended:
                end.close()
            elif end in self._receiving:
                self._deliver(end)
        self.flush()

    def flush(self):
        for end, order in self._sending.items():
            board = self._boards.get((order.run, order.generation))
            if board and (blocks := board.take(order.peer.name)):
                end.send((blocks, self._agent.node.me.name, self._agent.clock.now))

    def _on_blocks(self, end, batch):
        self._receiving[end][1].append(batch)
        self._deliver(end)
        self.flush()

    def _deliver(self, end):
        generation, waiting = self._receiving[end]
        if waiting and (board := self._boards.get(generation)):
            self._receiving[end] = (generation, [])
            now = self._agent.clock.now
            nudges = [
                board.deliver(blocks, node, now - sent_at) for blocks, node, sent_at in waiting
            ]
            if any(nudges):
                self._agent.wake()

    def _on_ended(self, end):
        self._agent.tell(events.HaloLinkEnded(self._sending.pop(end), whole=False))
        self._agent.wake()
