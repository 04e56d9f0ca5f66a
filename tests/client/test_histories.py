"""An output folder whose run has given up results, or has turned out to have two histories."""

from unittest.mock import Mock

import pytest
from msgspec import structs

import lockstep
from lockstep.client import claiming
from lockstep.errors import LockstepError
from lockstep.output import folder
from lockstep.output.output import Output
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from tests.client.test_output_folder import results, write

HASHES = [each for _, each in results(6)]


def adopt(path, **fields):
    run = folder.read_provenance(path).run
    spec = RunSpec(name="run", bundle=bytes(16), partitions=1, steps=9)
    record = RunRecord(id=run, user="ann", submitted_at=0, spec=spec, phase=Phase.FAILED)
    with Output(path) as output:
        status = RunStatus(structs.replace(record, **fields), 0, 0, (0, 0), "", [])
        leader = Mock(ask=lambda request: status)
        leader.access.credential.path = path / "access.pem"
        claiming.adopt(leader, output, status)
        return output.next_step


def test_results_that_the_run_gave_up_are_moved_aside(tmp_path, caplog):
    write(tmp_path, results(6))
    assert adopt(tmp_path, replaced=((4, b"one that the folder never had"),)) == 6
    replaced = ((4, HASHES[4]), (5, HASHES[5]))
    assert adopt(tmp_path, published=5, chain=b"another", replaced=replaced) == 4
    assert "Steps 4 to 5 are computed again" in caplog.text
    assert lockstep.verify(tmp_path).problems == []
    assert lockstep.verify(tmp_path / "superseded/1-steps-4-5").steps == 2


def test_results_that_were_given_up_with_their_hashes_stay_only_if_they_are_the_runs(tmp_path):
    write(tmp_path, results(6))
    assert adopt(tmp_path, published=5, chain=HASHES[5], replaced=((3, b""),)) == 6
    assert adopt(tmp_path, published=4, chain=HASHES[4], replaced=((3, b""),)) == 5
    assert adopt(tmp_path, published=4, chain=b"another", replaced=((3, b""),)) == 3


def test_verify_fails_until_the_user_has_chosen_the_history_in_the_folder(tmp_path):
    write(tmp_path, results(6))
    with pytest.raises(LockstepError):
        adopt(tmp_path, published=5, chain=b"other", rivals=(7,), error="two histories\nadvice")
    assert lockstep.verify(tmp_path).problems == ["two histories"]
    with pytest.raises(LockstepError, match="another history"):
        adopt(tmp_path, published=4, chain=b"other")
    assert lockstep.verify(tmp_path).problems == ["two histories"]
    adopt(tmp_path, published=5, chain=HASHES[5])
    assert lockstep.verify(tmp_path).problems == []
