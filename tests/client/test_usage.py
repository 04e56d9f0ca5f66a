"""Core-hours outlast their runs and a restart of the cluster, and a cap holds runs back."""

import json
from datetime import UTC, date, datetime

import pytest

import lockstep
from tests.cluster import rig
from tests.waiting import eventually


def test_an_operator_caps_a_user_and_reports_core_hours(run_file, tmp_path, monkeypatch):
    for name in ("XDG_CONFIG_HOME", "XDG_STATE_HOME"):
        monkeypatch.setenv(name, str(tmp_path / name))
    monkeypatch.delenv("LOCKSTEP_CLUSTER", raising=False)
    start = "cluster", "start", "--nodes", 3, "--cores", 2, "--virtual-cores"
    began = datetime.now(UTC).date()
    try:
        rig.lockstep(*start)
        rig.lockstep("user", "add", "ada", "--out", tmp_path / "ada.pem")
        assert "no user 'eda'" in rig.refusal("user", "cap", "eda", 2)
        rig.lockstep("user", "cap", "ada", 3)
        ada = lockstep.connect(tmp_path / "ada.pem")
        with pytest.raises(lockstep.LockstepError, match="only an administrator"):
            ada.cap("ada", None)
        first, second = (ada.submit(run_file(100_000, name)) for name in "ab")
        eventually(lambda: first.status().record.published > 30)
        assert first.status().nodes == 1 and "within ada's cap of 3" in second.status().reason
        second.cancel()
        core_s = first.cancel().record.totals.core_s
        for run in first, second:
            run.delete()
        rig.lockstep("cluster", "stop")
        rig.lockstep(*start)
        [row] = json.loads(rig.lockstep("usage", "--by", "all", "--since", began, "--json").stdout)
        assert row["user"] == "ada" and row["cap"] == 3
        assert row["core_hours"] * 3600 >= 0.5 * core_s > 0
        assert f"{began:%Y-%m}  ada" in rig.lockstep("usage").stdout
        assert lockstep.connect().usage(until=date(2020, 1, 1)) == []
    finally:
        rig.lockstep("cluster", "stop", check=False)
