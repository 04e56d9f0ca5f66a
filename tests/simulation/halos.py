"""The simulated links between boards. It mirrors `lockstep.node.halo_links` and `links.pxi`."""

import functools

from lockstep.net import resending
from lockstep.node.core import events
from lockstep.protocol.peer import HaloHello


class HaloLinks:
    def __init__(self, agent, network):
        self._agent = agent
        self._network = network
        self._sending = {}  # Each link's order.
        self._receiving = {}  # Each end's hello, and what waits for its board.
        self._incoming = resending.Incoming()
        self._links = 0
        self._boards = {}

    def connect(self, order):
        peer, here = order.peer, self._agent.node.me
        self._links += 1
        link = here.incarnation + self._links
        hello = HaloHello(peer.incarnation, order.run, order.generation, here.name, link)

        def dial(outgoing, pause_s):
            end = self._network.dial_for(self._agent, peer, outgoing, pause_s)
            end.send(hello)
            return end

        outgoing = resending.Outgoing(
            dial, lambda end, *batch: end.send(batch), lambda: self._on_broken(outgoing)
        )
        self._sending[outgoing] = order

    def accept(self, end, hello):
        if hello.incarnation != self._agent.node.me.incarnation:
            end.close()
            return
        self._receiving[end] = (hello, [])
        end.on_message = functools.partial(self._on_blocks, end)
        end.on_close = functools.partial(self._receiving.pop, end, None)
        self._deliver(end)

    def follow(self, boards):
        ended, self._boards = self._boards.keys() - boards.keys(), boards
        for link, order in list(self._sending.items()):
            if (order.run, order.generation) not in boards:
                link.close()
                del self._sending[link]
        for end, (hello, _) in list(self._receiving.items()):
            if (hello.run, hello.generation) in ended:
                end.close()
            elif end in self._receiving:
                self._deliver(end)
        self.flush()

    def watch(self):
        for link in self._sending:
            if link.connection.other and link.connection.other.has_sent:
                link.watch(self._agent.now)

    def flush(self):
        for link, order in self._sending.items():
            board = self._boards.get((order.run, order.generation))
            if board and (blocks := board.take(order.peer.name)):
                link.send([(blocks, self._agent.clock.now)])

    def _on_blocks(self, end, batch):
        self._receiving[end][1].append(batch)
        self._deliver(end)
        self.flush()

    def _deliver(self, end):
        hello, waiting = self._receiving[end]
        if not (board := self._boards.get((hello.run, hello.generation))):
            return
        if not end.has_sent:
            end.send(self._incoming.expected.get(hello.link, 0))
        while waiting and not end.closed:
            batches, number, oldest = waiting.pop(0)
            for blocks, sent_at in batches * self._incoming.takes(hello.link, number, oldest):
                if board.deliver(blocks, hello.sender, self._agent.clock.now - sent_at):
                    self._agent.wake()
            end.confirm(self._incoming, hello.link, number)

    def _on_broken(self, link):
        self._agent.tell(events.HaloLinkEnded(self._sending.pop(link), whole=False))
        self._agent.wake()
