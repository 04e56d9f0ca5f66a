"""What a task can reach on a cluster that confines it. All that it tries is the test's own."""

import json
import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

import lockstep as api
from lockstep.apps.kernels import store
from lockstep.cluster import launch
from lockstep.cluster.hosts import host, hosts, probe, remote
from lockstep.errors import LockstepError, RunFailed
from lockstep.linux import landlock
from tests.cluster.rig import free_ports, lockstep
from tests.waiting import eventually

pytestmark = [
    pytest.mark.skipif(not landlock.is_available(), reason="Linux has no Landlock"),
]

HEAD = """
import ctypes, multiprocessing, os, socket, subprocess, tempfile
from pathlib import Path
import lockstep

def outcomes():
    found = {}
    for name, code in DEEDS.items():
        try:
            found[name] = str(eval(code))
        except PermissionError:
            found[name] = "denied"
    return found
"""

AS_TASK = """
attempt = lockstep.task(lambda: outcomes())
def simulate(step): step.save("x", b"")
def analyse(step): step.publish("outcomes", attempt())
program = lockstep.Program(
    start=simulate, simulate=simulate, analyse=analyse, partitions=1, steps=1
)
"""

AS_GANG = """
def main(rank):
    from mpi4py import MPI
    for step in rank.steps():
        assert MPI.COMM_WORLD.allgather(bytes(1 << 20)) == [bytes(1 << 20)] * 3
        step.save("outcomes", outcomes())
first = lockstep.task(lambda ours, theirs: ours)
def analyse(step): step.publish("outcomes", step.reduce(first, step.snapshot("outcomes")))
program = lockstep.Program(simulate=lockstep.Gang(main), analyse=analyse, partitions=3, steps=1)
"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory, etcd_program):
    """Its operator allows the folder that also holds its keys and its data."""
    folder, other = tmp_path_factory.mktemp("lab"), tmp_path_factory.mktemp("other")
    for name in ("drop", "etc", "ssh", "project/checkpoints"):
        (folder / name).mkdir(parents=True)
    for each in (folder, other):
        (each / "table").write_text("42")
    (folder / "ssh/key").write_text("secret")
    (folder / "link").symlink_to(other)
    (file := folder / "lab.toml").write_text(
        f'hosts = ["a", "b"]\ncontrol = ["a"]\ndata = "{folder}/data"\nport = {free_ports(20)}\n'
        f'etcd = "{etcd_program}"\nstand_in = true\nvirtual_cores = true\ncores = 2\n'
        f'confine = true\nreadable = ["{folder}"]\n'
        f'writable = ["{folder}/drop", "{folder}/project"]\n'
        f'ssh = ["ssh", "-i", "{folder}/ssh/key"]\n'
        f'checkpoints = "{folder}/project/checkpoints"\n'
        '[host.a]\naddress = "127.0.0.1"\n[host.b]\naddress = "127.0.0.1"\n'
    )
    lockstep("cluster", "prepare", file)
    shares = [shutil.copy(each, folder / "etc") for each in folder.glob("lab.state/hosts/*")]
    shutil.copyfile(shares[0], folder / "etc/backup")
    (folder / "etc/motd").write_text("hello")
    (folder / "etc/motd").chmod(0o644)
    (cache := other / "cache/lockstep").mkdir(parents=True)
    (cache / "replay.npz").write_text("replay")

    def outcomes(form=AS_TASK, user="ada", **deeds):
        (program := other / "deeds.py").write_text(f"{HEAD}\nDEEDS = {deeds!r}\n{form}")
        [result] = api.connect(other / f"{user}.pem").submit(program)
        return result["outcomes"]

    try:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("XDG_CACHE_HOME", str(cache.parent))
            for share in shares:
                lockstep("cluster", "host", "start", share)
        for name in ("ada", "bob"):
            out = other / f"{name}.pem"
            lockstep(
                "user", "add", name, "--out", out, "--cluster", folder / "lab.state/access.pem"
            )
        shutil.copy(out, folder)
        yield SimpleNamespace(folder=folder, other=other, outcomes=outcomes)
    finally:
        for share in shares:
            lockstep("cluster", "host", "stop", share)


@pytest.mark.parametrize("form", [AS_TASK, AS_GANG], ids=["task", "rank"])
def test_only_the_listed_files_can_be_used(lab, form):
    def read(path):
        return f"Path('{path}').read_text()"

    def write(path):
        return f"Path('{path}').write_text('x')"

    denied = {
        "root key": read(lab.folder / "lab.state/authority/root-members.pem"),
        "node key": read(lab.folder / "data/a/node.pem"),
        "host's file": read(lab.folder / "etc/a.json"),
        "other host's file": read(lab.folder / "etc/b.json"),
        "access file": read(lab.folder / "bob.pem"),
        "key for SSH": read(lab.folder / "ssh/key"),
        "its backup": read(lab.folder / "etc/backup"),
        "checkpoints": write(lab.folder / "project/checkpoints/new"),
        "account's cache": read(lab.other / "cache/lockstep/replay.npz"),
        "stored data": write(lab.folder / "data/b/node/new"),
        "unlisted": read(lab.other / "table"),
        "linked": read(lab.folder / "link/table"),
        "read-only": write(lab.folder / "table"),
        "new file": write(lab.other / "new"),
        "our process": f"os.readlink('/proc/{os.getpid()}/cwd')",
    }
    allowed = {
        "readable": read(lab.folder / "table"),
        "writable": write(lab.folder / "drop/new"),
        "beside the keys": read(lab.folder / "etc/motd"),
        "shared value": "multiprocessing.Value('i', 1), multiprocessing.Barrier(1).wait()",
        "tmpfile": "ctypes.CDLL(None).tmpfile() or 'denied'",
        "program": "len(Path(__file__).read_text())",
        "scratch": "tempfile.mkdtemp()",
        "child": "subprocess.run('echo hello >/dev/null', shell=True, check=True)",
        "semaphore": "multiprocessing.Lock().acquire()",
    }
    found = lab.outcomes(form, **denied, **allowed)
    assert {name for name in found if found[name] == "denied"} == {*denied}


def test_the_key_of_an_existing_etcd_is_hidden(lab, tmp_path):
    share = hosts.read_share((lab.folder / "etc/b.json").read_bytes())
    share.ledger = "etcd://127.0.0.1:2379?ca=/etc/x/ca.pem&cert=/etc/x/b.pem&key=/etc/x/b%20key.pem"
    [node] = host._services(share, tmp_path)
    [option] = [word for word in node.arguments if word.startswith("--confine=")]
    assert json.loads(option.partition("=")[2])["keys"] == [
        f"{lab.folder}/ssh/key",
        "/etc/x/b key.pem",
    ]


def test_a_program_that_starts_mpi_while_it_loads_is_loaded_once(lab):
    loads = "from mpi4py import MPI\nLOADER = os.getpid()\n"
    assert lab.outcomes(loads + AS_TASK, forked="LOADER != os.getpid()") == {"forked": "True"}


def test_read_only_folders_are_removed(tmp_path):
    (inner := tmp_path / "scratch/run/copy/deeper").mkdir(parents=True)
    (tmp_path / "outside").mkdir(0o500)
    (inner / "link").symlink_to(tmp_path / "outside")
    shutil.copytree(tmp_path / "scratch", tmp_path / "host/node", symlinks=True)
    for top in ("scratch", "host/node"):
        (tmp_path / top / "run/copy/deeper").chmod(0)
        (tmp_path / top / "run/copy").chmod(0o500)
    code = (
        "from pathlib import Path; from lockstep import locks\n"
        "from lockstep.cluster.hosts import host\n"
        "locks.remove_unheld([Path('scratch/run')]); host.delete(Path('host'))"
    )
    as_any_user = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (not os.getuid())
    subprocess.run([*as_any_user, sys.executable, "-c", code], cwd=tmp_path, check=True)
    assert {path.name for path in tmp_path.rglob("*")} == {"scratch", "outside"}
    assert (tmp_path / "outside").stat().st_mode & 0o777 == 0o500


def test_a_home_is_kept_for_its_user_alone_and_scratch_goes_with_its_run(lab):
    ada = lab.outcomes(home="Path.home()", scratch="tempfile.mkdtemp()")
    Path(ada["home"], "cache").write_text("kept")
    look = f"Path('{ada['home']}/cache').read_text()"
    assert lab.outcomes(user="bob", look=look) == {"look": "denied"}
    eventually(lambda: not Path(ada["scratch"]).parent.exists())
    assert Path(ada["home"], "cache").exists()


@pytest.mark.skipif(landlock._version() < 9, reason="this Landlock does not cover sockets")
def test_the_accounts_other_processes_are_out_of_reach(lab):
    with socket.socket(socket.AF_UNIX) as ours, pytest.MonkeyPatch.context() as patch:
        patch.chdir(lab.other)  # A socket's path must be short.
        ours.bind("socket")
        ours.listen()
        found = lab.outcomes(
            signal=f"os.kill({os.getpid()}, 0)",
            socket=f"os.chdir('{lab.other}'), socket.socket(socket.AF_UNIX).connect('socket')",
        )
    assert found == {"signal": "denied", "socket": "denied"}


def test_the_installations_compiled_kernels_are_used(lab, monkeypatch):
    kernels = "vars(__import__('lockstep.apps.kernels.grouping', fromlist='*')).values()"
    loaded = f"[k.load() for k in {kernels} if type(k).__name__ == 'Kernel']"
    monkeypatch.delenv("LOCKSTEP_CACHE", raising=False)
    subprocess.run([sys.executable, "-c", f"assert {loaded}"], check=True)
    counts = lab.outcomes(
        hits=f"any(k.stats.cache_hits for k in {loaded})",
        misses=f"any(k.stats.cache_misses for k in {loaded})",
    )
    assert counts == {"hits": "True", "misses": "False"}


WITH_KERNEL = f"""
from lockstep.apps.kernels import compiling, store
from lockstep.apps.kernels.kernel import Kernel

@Kernel
def doubled(x: int) -> int:
    return 2 * x

store.get("planted")
{AS_TASK.replace("steps=1", "steps=1, warm_up=compiling.for_nodes(doubled.load)")}"""


def test_a_run_brings_its_compiled_code_which_serves_no_other_run(lab, tmp_path, monkeypatch):
    deeds = {"hit": "doubled(2), len(doubled.load().stats.cache_hits)"}
    deeds["planted"] = "store.get('planted')"
    monkeypatch.setenv("LOCKSTEP_CACHE", str(tmp_path / "first"))
    store.put("planted", b"code")
    assert lab.outcomes(WITH_KERNEL, **deeds) == {"hit": "(4, 1)", "planted": "b'code'"}
    monkeypatch.setenv("LOCKSTEP_CACHE", str(tmp_path / "second"))
    for user in ("ada", "bob"):
        assert lab.outcomes(WITH_KERNEL, user, **deeds) == {"hit": "(4, 1)", "planted": "None"}


def test_a_refused_task_is_told_what_it_may_use(lab):
    form = AS_TASK.replace("outcomes()", f"open('{lab.other}/table').read()")
    with pytest.raises(RunFailed, match=r"(?s)Permission denied.*operator can add"):
        lab.outcomes(form)


def test_real_hosts_are_confined_unless_the_operator_says_otherwise(tmp_path, monkeypatch):
    def ask_here(cluster, probes, verb):
        answers = (probe.answer(msgspec.structs.replace(p, mark="", others=None)) for p in probes)
        return {p.name: (True, msgspec.json.encode(next(answers)).decode()) for p in probes}

    monkeypatch.setattr(landlock, "is_available", lambda: False)
    monkeypatch.setattr(remote, "over_ssh", ask_here)
    monkeypatch.setattr(launch.Launch, "act", lambda *_: {"a": "as far as the test goes"})
    (file := tmp_path / "lab.toml").write_text(f'hosts = ["a", "b"]\ndata = "{tmp_path}/data"\n')
    with pytest.raises(LockstepError, match=r"on a.*b, the kernel cannot.*`confine = false`"):
        launch.start_hosts(file, tmp_path / "state")
    of_old_release = json.loads((tmp_path / "state/hosts/a.json").read_text())
    del of_old_release["allowance"]
    assert hosts.read_share(json.dumps(of_old_release).encode()).allowance
    file.write_text(file.read_text() + "confine = false")
    with pytest.raises(LockstepError, match="as far as the test goes"):
        launch.start_hosts(file, tmp_path / "state")


def test_a_task_meets_no_kernel_that_a_power_cut_has_emptied(lab):
    for name in "ab":
        cache = lab.folder / f"data/{name}/node/homes/user-ada/.cache/numba/own"
        cache.mkdir(parents=True)
        (cache / "lost.nbi").touch()
        (cache / "kept.nbi").write_text("index")
    found = lab.outcomes(files="os.listdir(os.environ['NUMBA_CACHE_DIR'] + '/own')")
    assert found == {"files": "['kept.nbi']"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a right cannot stop at a subfolder")
def test_a_writable_folder_with_the_checkpoints_in_it_takes_new_files(lab):
    assert lab.outcomes(new=f"Path('{lab.folder}/project/new').touch()") == {"new": "None"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no host searches whole trees")
def test_an_access_file_anywhere_below_a_readable_folder_is_hidden(lab):
    copy = shutil.copy(lab.other / "bob.pem", lab.folder / "drop")
    assert lab.outcomes(key=f"len(Path('{copy}').read_text())") == {"key": "denied"}
