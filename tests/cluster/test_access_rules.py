"""Who may do what, on a cluster that `lockstep cluster start` runs on this machine."""

import contextlib
import json
import socket
import ssl
from types import SimpleNamespace

import pytest

import lockstep as api
from lockstep.client import access
from lockstep.client.leader import Leader
from lockstep.errors import LockstepError
from lockstep.net import tls
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.net.frames import HEADER, REQUEST_BYTES_MAX, frame
from lockstep.net.vault_client import VaultClient
from lockstep.protocol import client, control
from lockstep.protocol.record import Term
from tests.cluster.rig import lockstep, refusal, synthetic
from tests.waiting import eventually


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    folder = tmp_path_factory.mktemp("lab")
    state = folder / "state"
    start = ["cluster", "start", "--nodes=3", "--cores=2", "--virtual-cores", "--state", state]
    start.append("--confine")

    def add(name):
        lockstep("user", "add", name, "--out", folder / f"{name}.pem")
        return folder / f"{name}.pem"

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CONFIG_HOME", str(folder / "config"))
        lockstep(*start)
        try:
            ada, bob = add("ada"), add("bob")
            run = api.connect(ada).submit(synthetic(folder / "job.toml", 1_000_000, 0.1))
            eventually(lambda: run.status().record.published >= 0)
            yield SimpleNamespace(state=state, start=start, add=add, ada=ada, bob=bob, run=run)
        finally:
            lockstep("cluster", "stop", "--state", state)


def ports(lab):
    member = api.connect().status().nodes[0].member
    servers = [(address, Role.CONTROLLER) for address in access.find().controllers]
    return servers + [((member.host, port), Role.NODE) for port in (member.port, member.vault_port)]


def answer(link, data):
    """All that the server sends before it hangs up. It must hang up."""
    received = b""
    with link, contextlib.suppress(ConnectionError, ssl.SSLError):
        link.sendall(data)
        while part := link.recv(65536):
            received += part
    return received


@contextlib.contextmanager
def unharmed(lab):
    before, epoch = lab.run.status().record, api.connect().status().epoch
    yield
    eventually(lambda: lab.run.status().record.published > before.published + 1)
    assert lab.run.status().record.totals.recoveries == before.totals.recoveries
    assert api.connect().status().epoch == epoch


def test_without_a_credential_no_port_answers(lab, tmp_path):
    foreign = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    foreign.check_hostname, foreign.verify_mode = False, ssl.CERT_NONE
    with unharmed(lab):
        for _ in ("no certificate", "another cluster's"):
            for address, _role in ports(lab):
                link = foreign.wrap_socket(socket.create_connection(address, 30))
                assert answer(link, frame(client.Survey())) == b""
            foreign.load_cert_chain(Authority(tmp_path).issue(Role.ADMIN, "root"))
        for address, _role in ports(lab):
            assert b"node-" not in answer(
                socket.create_connection(address, 30), frame(client.Survey())
            )


@pytest.mark.parametrize(
    "data",
    [
        HEADER.pack(REQUEST_BYTES_MAX + 1),
        HEADER.pack(3) + b"\xc1\xc1\xc1",
        frame({"type": "Cancel", "run": 7}),
        frame(control.Present("node-000")),
        frame(control.Leading(Term("x", 1 << 40, "y"))) + frame(control.Grant(1 << 40, 1, [])),
    ],
    ids=["oversized", "malformed", "mistyped", "as-a-node", "as-a-controller"],
)
def test_a_user_who_sends_anything_else_is_dropped(lab, data):
    with unharmed(lab):
        for address, role in ports(lab):
            heard = answer(tls.connect(Credential(lab.bob), *address, role, 30), data)
            assert b"Leading" not in heard and b"Standing" not in heard


def test_a_node_cannot_act_as_a_user_or_as_another_node(lab):
    credential = Credential(lab.state / "authority/node-node-001.pem")
    with unharmed(lab):
        for address in access.find().controllers:
            for message in (client.Cancel(lab.run.id), control.Present("node-000")):
                link = tls.connect(credential, *address, Role.CONTROLLER, 30)
                assert answer(link, frame(message)) == b""


def test_a_user_can_watch_but_not_change_anothers_run(lab):
    bob, run = Leader(access.find(lab.bob)), lab.run.id
    spec = lab.run.status().record.spec
    changes = [client.Pause, client.Cancel, client.Delete, client.Resume, client.Prepare]
    requests = [change(run) for change in changes] + [client.Submit(run, spec)]
    with unharmed(lab):
        for request in [*requests, client.Drain("node-000"), client.Revoke("00")]:
            with pytest.raises(LockstepError) as refused:
                bob.call(request)
            assert type(refused.value) is LockstepError, request  # An answer, and no timeout.
        store = lab.run.status().stores[0]
        with VaultClient(Credential(lab.bob), store) as vault:
            assert vault.result(run, 0)
            with pytest.raises(LockstepError, match="belongs to ada"):
                vault.upload_bundle(run, lab.state / "lock")
    assert "only the operator" in refusal("user", "add", "eve", "--cluster", lab.bob)


def test_a_program_from_anothers_checkpoint_is_loaded_here_only_with_trust(lab, tmp_path):
    (file := tmp_path / "steered.py").write_text(
        "import lockstep\n"
        "program = lockstep.Program(\n"
        "    simulate=id, analyse=id, check_steering=id, partitions=1, steps=10**6\n"
        ")\n"
    )
    ada, bob = api.connect(lab.ada), api.connect(lab.bob)

    def stopped(cluster, *program, after=None):
        run = cluster.submit(*program, checkpoint=after and tmp_path / after.id)
        eventually(lambda: (now := run.status().record).published >= now.first_result)
        run.checkpoint(tmp_path / run.id)
        return run

    first = stopped(ada, file)
    stopped(ada, after=first).steer({"x": 1})
    for run in (taken := stopped(bob, after=first)), stopped(bob, after=taken):
        with pytest.raises(LockstepError, match="--trust"):
            run.steer({"x": 1})
    taken.steer({"x": 1}, trust=True)
    taken.resume(file), taken.cancel(), taken.steer({"x": 2})


def test_a_drained_node_can_be_lost_without_a_rollback(lab):
    with unharmed(lab):
        assert "node-002 is drained" in lockstep("drain", "node-002").stdout
    assert "node-002" not in lab.run.status().record.plan.holders
    lockstep("drain", "node-002", "--undo")
    assert "node-999" in refusal("drain", "node-999")


def test_a_task_cannot_read_the_clusters_keys(lab, tmp_path):
    (program := tmp_path / "reads.py").write_text(
        "import lockstep\n"
        "@lockstep.task\n"
        "def can_read():\n"
        "    try:\n"
        f"        open({str(lab.state / 'authority/root-members.pem')!r}).close()\n"
        "    except PermissionError:\n"
        "        return False\n"
        "    return True\n"
        "def simulate(step): step.save('x', b'')\n"
        "def analyse(step): step.publish('can_read', can_read())\n"
        "program = lockstep.Program(\n"
        "    start=simulate, simulate=simulate, analyse=analyse, partitions=1, steps=1\n"
        ")\n"
    )
    [result] = api.connect(lab.ada).submit(program)
    assert not result["can_read"]


def test_a_revoked_user_stays_out_even_if_the_ledger_is_lost(lab, tmp_path):
    carol = lab.add("carol")
    assert carol.stat().st_mode & 0o077 == 0
    own = api.connect(carol).submit(synthetic(tmp_path / "short.toml", 2))
    store = own.wait().stores[0]

    def is_shut_out():
        try:
            with VaultClient(Credential(carol), store) as vault:
                vault.result(own.id, 0)
        except LockstepError as error:
            return "revoked" in str(error)

    lockstep("user", "revoke", "carol")
    assert "revoked" in refusal("list", "--cluster", carol)
    eventually(is_shut_out)
    users = json.loads(lockstep("user", "list", "--json").stdout)
    assert [each["name"] for each in users if each["revoked"]] == ["carol"]
    assert "no user" in refusal("user", "revoke", "nobody-at-all")

    lockstep("cluster", "stop", "--state", lab.state)
    for path in lab.state.glob("ledger.sqlite*"):
        path.unlink()
    lockstep(*lab.start)
    assert "revoked" in refusal("list", "--cluster", carol)
    carol.unlink()
    assert len(list(api.connect(lab.add("carol")).run(own.id))) == 2
