"""Which later checkpoints give way to an automatic one."""

from types import SimpleNamespace

import msgspec

from lockstep.net import checkpoint_files as files
from lockstep.protocol.checkpoints import Checkpoints, Wanted
from lockstep.vault.exporter import _Export


class Spec(msgspec.Struct):
    partitions: int = 1


def test_a_users_checkpoint_that_overtakes_a_slow_automatic_one_stays(tmp_path):
    def holds(key):
        """The export has begun."""
        (tmp_path / files.step_name(55)).mkdir(exist_ok=True)

    wanted = Wanted(37, 1, b"digest", b"chain")
    record = SimpleNamespace(spec=Spec(), keepers=("a", "b"), published=40, doubts=())
    record.checkpoints, record.era = Checkpoints(wanted=wanted), lambda _: 1
    record.plan = SimpleNamespace(layout=lambda _: None)
    record.compared, record.first_result, record.steps_in_doubt = 0, 0, ()
    export = _Export(
        tmp_path, "a", SimpleNamespace(id="r", latest=record, holds=holds), record, wanted
    )
    for step in (37, 39, 900):
        (tmp_path / files.step_name(step)).mkdir()
    (tmp_path / files.step_name(37) / files.HEAD).write_bytes(files.text_of(export._head))

    record.checkpoints = Checkpoints(str(export.write()))
    export.tidy_when_over()
    assert [*map(files.step_of, files.saved_in(tmp_path))] == [55, 39, 37]
    assert len([*tmp_path.glob("superseded-step-000900-*")]) == 1
