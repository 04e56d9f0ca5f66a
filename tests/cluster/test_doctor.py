"""What `lockstep doctor` says of a host's limits and disks."""

import json
import resource
import subprocess

import pytest

from lockstep.cluster import doctor
from lockstep.cluster.hosts import probe
from lockstep.cluster.supervisor import lockstep_command


@pytest.mark.parametrize(
    ("kind", "limits", "check", "level", "words"),
    [
        (resource.RLIMIT_AS, (40 * 10**9,) * 2, "ulimit -v", "warning", "most 10,000 MB of blocks"),
        (resource.RLIMIT_FSIZE, (10**7,) * 2, "ulimit -f", "warning", "at most 10 MB of blocks"),
        (resource.RLIMIT_NOFILE, (256, 512), "ulimit -n", "warning", "512 open files"),
    ],
)
def test_a_limit_is_named_with_what_it_costs(tmp_path, kind, limits, check, level, words):
    done = subprocess.run(
        [*lockstep_command(), "doctor", "--json", "--data", tmp_path],
        preexec_fn=lambda: resource.setrlimit(kind, limits),
        capture_output=True,
    )
    findings = json.loads(done.stdout)
    [finding] = (each for each in findings if each["check"] == check)
    assert finding["level"] == level and words in finding["found"]
    assert not [each for each in findings if each["level"] == "problem"]


@pytest.mark.parametrize(
    ("kind", "levels"),
    [("xfs", []), ("panfs", ["problem"]), ("tmpfs", ["warning"]), ("newfs", ["warning"])],
)
def test_only_a_known_local_file_system_passes_in_silence(tmp_path, monkeypatch, kind, levels):
    monkeypatch.setattr(probe, "file_system", lambda path: kind)
    findings = (each for each in doctor.examine_machine(tmp_path) if each.check == "disk")
    assert [each.level for each in findings if "MB/s" not in each.found] == levels
