import json
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest
from prometheus_client.parser import text_string_to_metric_families

from benchmarks.sharing.lab import Job, running_lab
from lockstep.client.leader import Leader
from lockstep.dashboard import history, passes, server
from lockstep.net.authority import Authority, read_identity
from lockstep.net.credentials import Credential, Role
from lockstep.protocol.client import Revoke
from tests.dashboard import crowded


def get(url, token="", context=None):
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    try:
        with urllib.request.build_opener(*handlers).open(request, timeout=60) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()


def test_only_a_living_users_pass_opens_the_gate(tmp_path):
    ours, theirs = Authority(tmp_path / "ours"), Authority(tmp_path / "theirs")
    ada = Credential(ours.issue(Role.USER, "ada"))
    gate, good = passes.Gate(Credential(ours.issue(Role.ADMIN, "root"))), passes.sign(ada, 1)
    gate.admit(good, ())
    gate.admit(gate.own_pass, ())
    refused = {
        passes.sign(ada, -1): "expired",
        passes.sign(Credential(theirs.issue(Role.USER, "ada")), 1): "not for this dashboard",
        passes.sign(Credential(ours.issue(Role.NODE, "n1")), 1): "not made from a user's",
        "": "login link",
        "é": "login link",
    } | {good[:length]: "incomplete" for length in range(1, len(good) - 1, 7)}
    for token, why in refused.items():
        with pytest.raises(passes.Denied, match=why):
            gate.admit(token, ())
    with pytest.raises(passes.Denied, match="revoked"):
        gate.admit(good, [read_identity(ada.path).serial])
    with pytest.raises(passes.Denied):
        passes.Gate(None).admit(good, ())


def test_metrics_over_tls_until_the_dashboards_own_credential_is_revoked(start_dashboard):
    with running_lab(2, 2) as lab:
        own = lab.access_file("operator")
        process, link = start_dashboard("--cluster", own, "--certificate", own)
        url = link.partition("/#")[0]
        context = ssl.create_default_context(cadata=Credential(own).roots()[0])
        context.check_hostname, context.verify_flags = False, ssl.VERIFY_DEFAULT
        command = [sys.executable, "-m", "lockstep", "link", "--cluster", lab.access_file("ada")]
        token = subprocess.check_output(command, text=True).strip()
        run = lab.submit("bob", Job(2, 100_000, task_s=0.05))
        next(iter(run))
        for path in ("metrics", "api/cluster", f"api/runs/{run.id}", f"api/runs/{run.id}/steps/0"):
            assert get(f"{url}/{path}", "", context)[0] == 401
        samples = {}
        while not samples.get(("lockstep_run_published_steps", run.id, "bob")):
            families = text_string_to_metric_families(get(f"{url}/metrics", token, context)[1])
            samples = {(s.name, *s.labels.values()): s.value for f in families for s in f.samples}
            time.sleep(0.1)
        assert samples["lockstep_runs", "running"] == 1
        assert samples["lockstep_node_cores", "stand-in-001", "node-001"] == 2
        assert samples["lockstep_run_useful_core_seconds_total", run.id, "bob"] > 0
        assert get(f"{url}/api/runs/{run.id}/steps/99999", token, context)[0] == 404
        assert get(f"{url}/api/runs/none", token, context)[0] == 404

        Leader(lab.local.access).call(Revoke(read_identity(own).serial))
        assert "revoked" in process.communicate(timeout=60)[1] and process.returncode == 1


def test_it_never_leaves_loopback_in_the_clear():
    loopback, wide = server.Options(), server.Options(host="0.0.0.0")
    assert server.encryption(crowded.Crowded(), loopback, loopback.host) is None
    with pytest.raises(Exception, match="give a --certificate"):
        server.encryption(crowded.Crowded(), wide, wide.host)


def test_forty_viewers_of_a_long_run_share_one_bounded_feed():
    source, began = crowded.Crowded(5000), time.monotonic()

    def view(_):
        while (run := json.loads(get(f"{url}/api/runs/a", token)[1]))["read"] < 5000:
            assert get(f"{url}/api/cluster", token)[0] == 200
            time.sleep(0.2)
        assert len(run["series"][0]["xs"]) <= history.POINTS_MAX + 2

    with crowded.serving(source) as (url, token), ThreadPoolExecutor(40) as pool:
        list(pool.map(view, range(40)))
    assert source.watches == 1 and source.surveys <= 1 + time.monotonic() - began
    assert sorted(source.read) == list(range(5000))
