"""A payload's memory belongs to its message, and may be reused as soon as that is let go."""

from unittest.mock import Mock

from lockstep.net.frames import Codec
from lockstep.net.link import Link


class Lender(dict):
    """As a block's extent, which another thread frees and a worker then fills."""

    def __init__(self, memory):
        self.memory = memory

    def __del__(self):
        self.memory[:] = b"?" * len(self.memory)


def test_payloads_that_waited_together_are_copied_before_their_messages_go():
    link, transport = Link(Codec(dict)), Mock()
    for text in (b"first block", b"second block"):
        link.send(Lender(memory := bytearray(text)), [memoryview(memory)])
    link.connection_made(transport)
    [sent] = transport.write.call_args.args
    assert b"first block" in sent and b"second block" in sent
