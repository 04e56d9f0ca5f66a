"""A submission that is refused starts nothing."""

import numpy as np
import pytest

import lockstep
from lockstep.client import access
from lockstep.client.access import Access
from lockstep.client.leader import Leader
from lockstep.client.packing import pack
from lockstep.protocol.client import Submit
from lockstep.protocol.record import RunSpec
from tests.client.test_shared_cluster import running


def test_a_folder_with_results_is_refused_before_a_run_is_queued(tmp_path, run_file, cli):
    with running(tmp_path / "state", 2):
        cli("submit", run_file(2), "--out", tmp_path / "out")
        said = cli("submit", run_file(2), "--out", tmp_path / "out", code=1)
        [run] = lockstep.connect().runs()
        assert f"lockstep fetch {run.id}" in said


def test_a_request_that_is_too_long_does_not_look_like_an_outage():
    spec = RunSpec(name="r", bundle=b"", partitions=1, steps=1, identity={"a": "x" * 2_000_000})
    with pytest.raises(lockstep.LockstepError, match=r"at most 1,048,576.*identity"):
        Leader(Access((), None)).ask(Submit("r", spec, None))


def test_a_run_whose_upload_was_killed_is_resumed_only_with_its_file(tmp_path, run_file):
    path = run_file(3)
    with running(tmp_path / "state", 2):
        Leader(access.find()).ask(Submit("cut-short", pack(path).spec(), None))
        run = lockstep.connect().run("cut-short")
        with pytest.raises(lockstep.LockstepError, match="upload"):
            run.resume()
        run.cancel()
        with pytest.raises(lockstep.LockstepError, match="upload"):
            run.resume()
        run.resume(path)
        assert [each["step"] for each in run.results(start=np.int64(2))] == [2]
        assert run.fetch(tmp_path / "out", start=np.int64(2))["steps"] == 3
