"""Two clusters that meet, through a host's data folder or a copy of a state folder."""

import contextlib
import json
import shutil

import msgspec
from click.testing import CliRunner

import lockstep as api
from lockstep.cli.doctor import doctor
from lockstep.cluster.hosts.hosts import ClusterFile, control_hosts, divide, read_cluster_file
from lockstep.net.authority import Authority
from tests.cluster.rig import free_ports, lockstep, refusal, synthetic


class Site:
    """Each host keeps its port, whichever cluster it is in."""

    def __init__(self, folder):
        self.folder, first = folder, free_ports(50)
        self._ports = {name: first + 10 * at for at, name in enumerate("abcde")}

    def write(self, name, hosts):
        tables = "".join(
            f'[host.{each}]\naddress = "127.0.0.1"\nport = {self._ports[each]}\n' for each in hosts
        )
        (file := self.folder / f"{name}.toml").write_text(
            f'hosts = {list(hosts)}\ndata = "{self.folder}/data"\ncontrol = ["{hosts[0]}"]\n'
            f"cores = 1\nvirtual_cores = true\nstand_in = true\n{tables}"
        )
        return file

    def start(self, name, hosts):
        lockstep("cluster", "start", file := self.write(name, hosts))
        return file

    def cluster(self, name):
        return api.connect(self.folder / f"{name}.state/access.pem")

    def finish_a_run(self, name):
        (run := self.cluster(name).submit(synthetic(self.folder / "job.toml", 2))).wait()
        return run.id


@contextlib.contextmanager
def site_in(folder):
    try:
        yield Site(folder)
    finally:
        for share in folder.glob("data/*/share.json"):
            lockstep("cluster", "host", "stop", share)


def test_a_host_brings_its_runs_to_new_keys_but_not_to_another_cluster(tmp_path, etcd_program):
    with site_in(tmp_path) as site:
        lab = site.start("lab", "abc")
        run = site.finish_a_run("lab")
        lockstep("cluster", "stop", lab)
        before = (share := tmp_path / "data/c/share.json").read_bytes()

        course = site.write("course", "dec")
        assert "data of another cluster" in refusal("cluster", "start", course)
        by_hand = tmp_path / "course.state/hosts/c.json"
        assert "data of another cluster" in refusal("cluster", "host", "run", by_hand)
        assert share.read_bytes() == before and not site.cluster("course").runs()
        lockstep("cluster", "stop", course)

        earlier = (tmp_path / "lab.state").rename(tmp_path / "earlier")
        (tmp_path / "data/b/share.json").write_text("{")  # Damage keeps no host down.
        lockstep("cluster", "start", lab)
        site.cluster("lab").run(run).fetch(tmp_path / "out")
        lockstep("cluster", "stop", lab)
        # The host may as well have been lent to a cluster with the very same control hosts.
        back = earlier / "hosts/c.json"
        assert "data of another cluster" in refusal("cluster", "host", "start", back)

        shutil.rmtree(tmp_path / "lab.state")
        moved = site.write("lab", "cab")
        assert "If the data is this cluster's" in refusal("cluster", "start", moved)
        for name in "abc":
            (tmp_path / f"data/{name}/share.json").unlink()
        lockstep("cluster", "start", moved)
        site.cluster("lab").run(run).fetch(tmp_path / "again")


def test_a_copy_of_the_state_folder_erases_no_host_of_the_original(tmp_path, etcd_program):
    with site_in(tmp_path) as site:
        lab = site.start("lab", "abc")
        run = site.finish_a_run("lab")
        shutil.copytree(tmp_path / "lab.state", tmp_path / "backup")

        # The first is a copy from another machine, where nothing shows that it is one.
        (tmp_path / "lab.state").rename(tmp_path / "far")
        shutil.copytree(tmp_path / "backup", tmp_path / "trial.state")
        trial = site.write("trial", "de")
        assert "nothing is erased" in refusal("cluster", "stop", trial, "--erase")
        (broken := tmp_path / "broken.toml").write_text(trial.read_text().replace('["d"]', '["a"]'))
        state = tmp_path / "trial.state"
        refused = lockstep("cluster", "stop", broken, "--erase", "--state", state, check=False)
        assert refused.returncode == 1 and "nothing is erased" in refused.stderr
        assert "leaves a, b, c alone" in lockstep("cluster", "start", trial).stderr
        lockstep("cluster", "stop", trial, "--erase")
        (tmp_path / "far").rename(tmp_path / "lab.state")
        site.cluster("lab").run(run).fetch(tmp_path / "out")

        lockstep("drain", "c", "--cluster", tmp_path / "lab.state/access.pem")
        lockstep("cluster", "host", "erase", tmp_path / "data/c/share.json")
        shutil.copytree(tmp_path / "backup", tmp_path / "second.state")
        second = site.write("second", "dc")
        assert "nothing is erased" in refusal("cluster", "stop", second, "--erase")
        lockstep("cluster", "start", second)
        lockstep("cluster", "stop", second, "--erase")
        site.cluster("lab").run(run).fetch(tmp_path / "again")

        lockstep("cluster", "stop", lab, "--erase")
        assert not list(tmp_path.glob("data/*"))


def test_two_of_three_control_hosts_do_not_make_the_same_cluster(tmp_path):
    def share(keys, hosts):
        cluster = msgspec.convert({"hosts": list(hosts), "data": "/data"}, ClusterFile)
        return divide(cluster, Authority(tmp_path / keys))[0]

    lab = share("lab", "abcd")
    assert share("new", "abce").follows(lab) and share("lab", "ade").follows(lab)
    assert not share("course", "ab").follows(lab) and not lab.follows(share("course", "ab"))


def test_new_keys_keep_control_hosts_that_are_no_longer_the_default(tmp_path, etcd_program):
    """As in a cluster that has grown, or that an earlier release began."""
    with site_in(tmp_path) as site:
        text = (lab := site.write("lab", "abcd")).read_text().replace('control = ["a"]\n', "")
        lab.write_text(text)
        assert control_hosts(read_cluster_file(lab)) != [*"acd"]
        lab.write_text(f"control = {[*'acd']}\n{text}")
        lockstep("cluster", "start", lab)
        run = site.finish_a_run("lab")
        lockstep("cluster", "stop", lab)
        lab.write_text(text)
        shutil.rmtree(tmp_path / "lab.state")
        lockstep("cluster", "start", lab)
        site.cluster("lab").run(run).fetch(tmp_path / "out")
        found = json.loads(CliRunner().invoke(doctor, [str(lab), "--json"]).stdout)
        assert [each["host"] for each in found if each["check"] == "etcd"] == [*"acd"]
