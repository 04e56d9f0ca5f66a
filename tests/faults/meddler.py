"""Stands between one node and the controllers, and hands the node grants that it must refuse."""

import asyncio
import functools
import threading

from msgspec import structs

from lockstep.net import dial
from lockstep.net.credentials import Credential, Role
from lockstep.net.frames import Codec
from lockstep.net.link import Link
from lockstep.net.tls import format_address
from lockstep.protocol import control
from tests.cluster.rig import free_ports
from tests.faults import sandbox

_LATE_S = control.GRANT_VALID_S + 0.1


class Meddler:
    """While it is `active`, the node gets no good grant. Obeying a bad one would stop its work."""

    def __init__(self, lab, node):
        self.active = False
        self.bad_grants = 0
        self._lab, self._node = lab, node
        self._loop = asyncio.new_event_loop()
        self._earlier = []
        self._dials = set()
        host = lab.network.address[sandbox.OUTSIDE] if lab.network else "127.0.0.1"
        first = free_ports(len(lab.controllers))
        ports = dict(enumerate(lab.controllers, first))
        for port, controller in ports.items():
            credential = Credential(lab.authority.issue(Role.CONTROLLER, controller))
            new_link = functools.partial(Link, Codec(control.FromNode))
            admit = functools.partial(self._admit, controller)
            self._loop.run_until_complete(dial.listen(credential, host, port, new_link, admit))
        lab.detours[node] = ",".join(format_address(host, port) for port in ports)
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def _admit(self, controller, node, identity):
        onward = Link(Codec(control.ToNode), functools.partial(self._pass_on, node), node.close)
        node.on_message, node.on_close = onward.send, onward.close
        credential = Credential(self._lab.authority.issue(Role.NODE, self._node))
        address = self._lab.endpoint(controller)
        self._dials.add(
            self._loop.create_task(dial.dial(onward, credential, *address, Role.CONTROLLER, 5))
        )

    def _pass_on(self, node, message):
        if not isinstance(message, control.Grant) or not self.active:
            node.send(message)
            return
        empty = structs.replace(message, shares=[])
        too_many = [control.Share("another-run", (self._lab.shape.cores, 1))]
        bad = [
            structs.replace(empty, epoch=empty.epoch - 1),
            structs.replace(empty, shares=too_many),
            *reversed(self._earlier[-3:]),  # Repeated, and out of order.
        ]
        for grant in bad:
            node.send(grant)
        self._loop.call_later(_LATE_S, node.send, empty)
        self._earlier.append(empty)
        self.bad_grants += len(bad) + 1
