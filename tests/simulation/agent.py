"""The simulated shell of the production `Node`. It mirrors `lockstep.node.agent` and `peers`."""

import functools
import random

from msgspec import structs

from lockstep.board import Board
from lockstep.net import resending
from lockstep.node.core import effects, events
from lockstep.node.core.hardware import Hardware
from lockstep.node.core.node import TICK_S, Node
from lockstep.protocol import control
from lockstep.protocol.peer import HaloHello, Parcel
from lockstep.protocol.record import Member
from tests.promises.history import Granted
from tests.simulation import controller
from tests.simulation.clock import Shell
from tests.simulation.gangs import GangPool
from tests.simulation.halos import HaloLinks
from tests.simulation.workers import Pool

_PRESENT_EVERY_S = _CONNECT_S = 1.0
_MEMORY_BYTES = 1 << 40


class Agent(Shell):
    def __init__(self, world, host, vault, port):
        super().__init__(world.clock, host.machine)
        self.host = host
        self.pools = {}
        self.log = []
        self.vault = vault
        incarnation = self.clock.random.getrandbits(48)
        me = Member(host.name, host.machine, incarnation, host.machine, port, port + 1)
        board = functools.partial(Board, clock=lambda: self.now)
        cpus = tuple(range(host.cores))
        hardware = Hardware(
            cpus, _MEMORY_BYTES, controller.VERSION, make_board=board, rack=host.rack
        )
        self.node = Node(me, hardware, vault.opened)
        self._probe_noise = random.Random(incarnation)
        self._probe_bias = self._probe_noise.uniform(0.95, 1.05)
        self._world = world
        self._network = world.network
        self._controllers = {}
        self._peers = {}
        self._first_number = 0
        self._incoming = resending.Incoming()
        self.halos = HaloLinks(self, world.network)
        self._network.listeners[host.machine, port] = self
        self.after(self.clock.random.uniform(0, TICK_S), self._tick)
        for name in world.controllers:
            self._connect(name)

    def accept(self, end, caller):
        end.on_message = functools.partial(self._on_parcel, end, caller.host.name)
        end.on_close = lambda: None

    def tell(self, event):
        self.node.handle(event, self.now)

    def reaches(self, other):
        return self._network.joins(self, other)

    def on_answer(self, request, reply):
        self.tell(events.VaultAnswered(request, reply))
        self.wake()

    def on_vault(self, message):
        self.tell(events.FromVault(message))
        self.wake()

    def settle(self):
        outbox = {}
        for effect in self.node.settle(self.now):
            match effect:
                case effects.Execute():
                    self.pools[effect.run].execute(effect)
                case effects.ToPeer():
                    outbox.setdefault(effect.peer, []).append(effect.message)
                case effects.CarryHalos():
                    self.halos.connect(effect)
                case effects.AskVault():
                    self.vault.after(0.0001, self.vault.ask, effect.request)
                case effects.ToController():
                    if isinstance(effect.message, control.Report):
                        trip_s = self._network.round_trip_s + self._network.to_leader_s
                        report = structs.replace(effect.message, round_trip_s=trip_s)
                        effect = effects.ToController(effect.controller, report)
                    message = self._world.on_upstream(self.host, effect.message)
                    self._controllers[effect.controller].send(message)
                case effects.ProbePeer(peer):
                    self.after(0.005, self._probe, peer)
                case effects.ProbeSpeed(seconds):
                    self.after(seconds, self._probe_speed, seconds)
                case effects.HangUp(peer):
                    self._hang_up(peer)
                case effects.RedialControllers():
                    for link in self._controllers.values():
                        link.close(lose_unsent=True)
                case effects.StartProgram(run):
                    program = self._world.programs[run]
                    self.pools[run] = (GangPool if effect.spec.is_gang else Pool)(
                        self, run, program
                    )
                case effects.StopProgram(run):
                    if pool := self.pools.pop(run, None):
                        pool.stop()
                case effects.SuspendProgram(run, suspended):
                    if pool := self.pools.get(run):
                        pool.suspend(suspended)
                case effects.SuspendTask(run, row, suspended):
                    if pool := self.pools.get(run):
                        pool.suspend_task(row, suspended)
                case effects.EndTask(run, row):
                    if pool := self.pools.get(run):
                        pool.end_task(row)
                case effects.Log(text):
                    self.log.append(text)
                case effects.TellLauncher(run):
                    if pool := self.pools.get(run):
                        pool.tell_launcher(effect)
                case effects.SettleAgain(after_s):
                    self.after(after_s + 0.001, self.wake)
                case _:
                    raise AssertionError(f"the simulated shell cannot perform {effect}")
        self.halos.follow(self.node.boards())
        for peer, messages in outbox.items():
            (self._peers.get(peer) or self._open(peer)).send(messages)

    def _tick(self):
        tick = events.Tick()
        for pool in self.pools.values():
            tick.suspended_s |= pool.suspended_s()
        self.tell(tick)
        self.wake()
        self.node.validate()
        self.halos.watch()
        for link in self._peers.values():
            link.watch(self.now)
        self.after(TICK_S, self._tick)

    def _connect(self, name):
        link = self._controllers[name] = self._network.dial(
            self,
            (name, controller.PORT),
            _CONNECT_S,
            functools.partial(self._on_control, name),
            functools.partial(self._on_controller_lost, name),
        )
        self._be_present(link)

    def _be_present(self, link):
        if not link.closed:
            link.send(control.Present(self.host.name, self.node._hardware.version))
            self.after(_PRESENT_EVERY_S, self._be_present, link)

    def _on_controller_lost(self, name):
        self.tell(events.ControllerLost(name))
        self.after(self.clock.random.uniform(0.05, 0.4), self._connect, name)

    def _on_control(self, name, message):
        host, refused = self.host, self.node.follower.grants_refused
        before = self.node.table.owned.copy()
        self.tell(events.FromController(name, message))
        if isinstance(message, control.Grant) and self.node.follower.grants_refused == refused:
            host.cores_moved += (before - self.node.table.owned).total()
            granted = sum(self.node.table.owned.values())
            ledger = self._world.audit.ledger_of[self.node.follower.term]
            self._world.note(Granted, host.name, host.cores, granted, message.epoch, ledger)
        self.wake()

    def _open(self, peer):
        def write(end, messages, *numbers):
            end.send(Parcel(peer.incarnation, messages, self.node.me.incarnation, *numbers))

        dial = functools.partial(self._network.dial_for, self, peer)
        on_broken = functools.partial(self._hang_up, peer)
        link = self._peers[peer] = resending.Outgoing(dial, write, on_broken, self._first_number)
        return link

    def _hang_up(self, peer):
        if link := self._peers.pop(peer, None):
            link.close()
            self._first_number = max(self._first_number, link.next_number)
            self.tell(events.LinkBroken(peer))
            self.after(0, self.wake)

    def _probe(self, peer):
        if self._network.listener(self, (peer.host, peer.port)):
            self.tell(events.PeerReached(peer, self._network.round_trip_s))
            self.wake()

    def _probe_speed(self, seconds):
        """Real probes scatter this much, and each node's are a little off for good."""
        host, noise = self.host, self._probe_noise
        share = min(1.0, host.speed * noise.uniform(0.8, 1.3))
        clock = host.clock * self._probe_bias * noise.lognormvariate(0, 0.15)
        self.tell(events.SpeedProbed(seconds, share, clock))

    def _on_parcel(self, end, sender, parcel):
        if isinstance(parcel, HaloHello):
            self.halos.accept(end, parcel)
            return
        if parcel.incarnation != self.node.me.incarnation:
            end.close()
            return
        now, origin = self.now, (sender, parcel.origin)
        if self._incoming.takes(origin, parcel.number, parcel.oldest):
            for message in parcel.messages:
                self.node.handle(events.FromPeer(sender, message), now)
            self.wake()
        end.confirm(self._incoming, origin, parcel.number)
