"""TCP between machines: in order or broken, with cuts in one direction or both."""

from collections import Counter

from lockstep.net.dial import SILENCE_S
from lockstep.net.resending import RECEIPT_DELAY_S
from tests.simulation.clock import Process

_CLOSE = object()
_SYN_EVERY_S = 1.0


class End:
    """One end of a link. Its process hears `on_message`, and at last one `on_close`."""

    worn = False

    def __init__(self, network, process, on_message, on_close):
        self.process = process
        self.on_message = on_message
        self.on_close = on_close
        self.other = None  # Until it is connected.
        self.closed = False
        self.final = False  # It was refused, or has timed out.
        self.has_sent = False
        self.to_lose = 0  # So many messages vanish, although TCP acknowledges them.
        self._receipt = None
        self.held = []
        self.silence_s = SILENCE_S  # For how long it outlives a cut.
        self.cut_at = None
        self._network = network
        self._arrives_at = 0.0
        network.ends[self] = None

    @property
    def is_sending(self):
        return bool(self.held) or self._arrives_at > self._network.clock.now

    def send(self, message):
        self.has_sent = True
        if self.to_lose:
            self.to_lose -= 1
        elif not self.closed:
            self._transmit(message)

    def confirm(self, incoming, sender, number):
        """Answers a numbered message, after `incoming` has seen it."""
        if incoming.lacks(sender, number):
            self.close()
            return
        if self._receipt is None:
            self.process.after(RECEIPT_DELAY_S, self._send_receipt)
        self._receipt = incoming.expected[sender]

    def _send_receipt(self):
        self.send(self._receipt)
        self._receipt = None

    def give_up(self):
        self.final |= not self.closed
        self.close(lose_unsent=True)

    def close(self, lose_unsent=False):
        if not self.closed:
            self.closed = True
            if lose_unsent:
                self.held.clear()
            self._transmit(_CLOSE)
            self.process.after(0, self.on_close)

    def flush(self):
        held, self.held = self.held, []
        for message in held:
            self._transmit(message)

    def _transmit(self, message):
        network, other = self._network, self.other
        if other is None or self.held or not network.passes(self.process, other.process):
            self.held.append(message)
            return
        self._arrives_at = max(self._arrives_at, network.clock.now + network.delay_s())
        network.clock.at(self._arrives_at, other.process, other._receive, (message,))

    def _receive(self, message):
        if message is _CLOSE:
            self.close()
        elif not self.closed:
            self.on_message(message)


class Network:
    def __init__(self, clock):
        self.clock = clock
        self.kernel = Process(clock, "")
        self.listeners = {}  # By (machine, port): a process with an `accept` method.
        self.ends = {}
        self.jitter_s = 0.001
        self.to_leader_s = 0.0  # What the round trip to a controller adds to the next.
        self.round_trip_s = 0.0002  # As nodes report it. Ranks feel it, if they have exchanges.
        self._blocked = Counter()

    @property
    def is_cut(self):
        return bool(self._blocked)

    def delay_s(self):
        return 0.0001 + self.jitter_s * self.clock.random.random() ** 3

    def passes(self, source, target):
        return not self._blocked or (source.machine, target.machine) not in self._blocked

    def joins(self, one, other):
        return self.passes(one, other) and self.passes(other, one)

    def listener(self, process, address):
        """Who would answer a connection now."""
        server = self.listeners.get(address)
        return server if server and server.alive and self.joins(process, server) else None

    def dial(self, process, address, timeout_s, on_message, on_close, pause_s=0.0):
        end, deadline = End(self, process, on_message, on_close), self.clock.now + timeout_s
        self.kernel.after(pause_s + self.delay_s(), self._connect, end, address, deadline + pause_s)
        return end

    def dial_for(self, agent, peer, outgoing, pause_s):
        """A connection for one of an agent's `resending.Outgoing` links."""
        callbacks = (outgoing.on_receipt, lambda: outgoing.on_closed(end.final))
        end = self.dial(agent, (peer.host, peer.port), SILENCE_S, *callbacks, pause_s)
        return end

    def cut(self, pairs):
        """Drops what goes from the first machine of each pair to the second."""
        self._blocked.update(pairs)
        for end in self._open_ends():
            if not self.joins(end.process, end.other.process):
                end.cut_at = end.cut_at or self.clock.now
                self._time_out_later(end)

    def heal(self, pairs):
        self._blocked -= Counter(pairs)
        for end in self.ends:
            if end.cut_at and self.joins(end.process, end.other.process):
                end.cut_at = None
            if end.held and end.other:
                self.kernel.after(self.clock.random.uniform(0, 0.5), end.flush)

    def bury(self, process):
        """The kernel closes a dead process's links. Those of a machine without power time out."""
        for end in self._open_ends():
            if end.process is process:
                end.close(lose_unsent=True)

    def reset(self, ends):
        for end in ends:
            if end.other and not end.closed:
                end.other.close(lose_unsent=True)  # What is on its way is lost, too.
                end.close(lose_unsent=True)

    def _open_ends(self):
        self.ends = {end: None for end in self.ends if not end.closed or (end.held and end.other)}
        return [end for end in self.ends if end.other and not end.closed]

    def _time_out_later(self, end):
        self.kernel.after(end.silence_s + self.clock.random.random(), self._time_out, end)

    def _time_out(self, end):
        if not self.joins(end.process, end.other.process):
            end.give_up()

    def _connect(self, end, address, deadline):
        server = self.listeners.get(address)
        if end.closed or not end.process.alive:
            end.closed = True
        elif server and not self.joins(end.process, server):
            if self.clock.now + _SYN_EVERY_S < deadline:
                self.kernel.after(_SYN_EVERY_S, self._connect, end, address, deadline)
            else:
                self.kernel.after(deadline - self.clock.now, end.give_up)
        elif server and server.alive:
            end.other = End(self, server, None, None)
            end.other.other = end
            server.accept(end.other, end.process)
            end.flush()
        else:
            end.give_up()
