"""A submission that is refused starts nothing."""

import lockstep
from tests.client.test_shared_cluster import running


def test_a_folder_with_results_is_refused_before_a_run_is_queued(tmp_path, run_file, cli):
    with running(tmp_path / "state", 2):
        cli("submit", run_file(2), "--out", tmp_path / "out")
        said = cli("submit", run_file(2), "--out", tmp_path / "out", code=1)
        [run] = lockstep.connect().runs()
        assert f"lockstep fetch {run.id}" in said
