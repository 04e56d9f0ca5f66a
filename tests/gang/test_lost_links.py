"""A link that gives up is not the program's fault, also where all nodes share a host."""

import errno

from tests.gang.test_open_files import sizes

LOSES_A_LINK = """if step.number == 1 and not Path({mark!r}).exists():
    from lockstep.worker.gang import baton
    Path({mark!r}).touch()
    baton.native.lockstep_note_broken({timed_out})
    raise ConnectionResetError("the link to another rank has broken")"""


def test_the_run_recovers(cluster, tmp_path):
    """The rank does what a link does once the other end has been gone for 5 s."""
    mark = tmp_path / "lost"
    step = LOSES_A_LINK.format(mark=str(mark), timed_out=errno.ETIMEDOUT)
    assert sizes(cluster, tmp_path, "", step) == [0] * 3 and mark.exists()
