"""Gangs run on hosts with a firewall, their own name on loopback, or a container's /dev/shm."""

import os
import subprocess

import pytest

import lockstep
from lockstep.cluster import doctor
from lockstep.worker.gang.mpi import mpi_library
from tests.faults import sandbox
from tests.faults.lab import Lab, Shape
from tests.gang.programs import compiled, gang, values
from tests.waiting import eventually

pytest.importorskip("mpi4py")
pytestmark = pytest.mark.skipif(not sandbox.available(), reason="needs namespaces, ip and nft")

TWO_HOSTS = Shape("sqlite", nodes=2, cores=1)
LINKED = """
def main(rank):
    [link] = rank.connect([1 - rank.number]).values()
    for step in rank.steps():
        room = bytearray(link.send(bytes([rank.number])))
        while not link.receive_into(room):
            pass
        step.save("x", [room[0], len(rank.nodes)])
"""
WITH_MPI = """
def main(rank):
    from mpi4py import MPI
    for step in rank.steps():
        step.save("x", MPI.COMM_WORLD.allreduce(1))
"""


def close_ports(lab, *but):
    nodes = eventually(lambda: lab.cluster.status().nodes, holds=lambda found: len(found) == 2)
    for member in (each.member for each in nodes):
        rules = f"""table inet site {{ chain input {{
            type filter hook input priority 0
            iifname "lo" accept
            tcp dport {{ {", ".join(map(str, [member.port, member.vault_port, *but]))} }} accept
            tcp flags & (syn | ack) == syn drop
        }}\n}}\n"""
        with lab.network.on(member.machine):
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def behind_a_firewall(folder):
    with Lab(folder, TWO_HOSTS) as lab:
        close_ports(lab)
        run = lab.cluster.submit(gang(folder, LINKED, steps=1, mpi=False), nodes_min=2)
        assert values(run) == [[[1, 2], [0, 2]]]
        with pytest.raises(lockstep.RunFailed, match="only Lockstep's own ports"):
            lab.cluster.submit(gang(folder, WITH_MPI), nodes_min=2).wait()
        [finding] = doctor._ports_for_mpi([lab.endpoint("n0")])
        assert "ip_local_port_range" in finding.mend
        assert not [*doctor._ports_for_mpi([lab.endpoint("c0")])]


def test_links_need_only_the_nodes_ports_and_mpi_names_its_need(tmp_path):
    sandbox.call(behind_a_firewall, tmp_path)


def with_a_range(folder, netmod):
    os.environ |= {"MPICH_PORT_RANGE": "21000:21100", "MPIR_CVAR_CH4_NETMOD": netmod}
    with Lab(folder, TWO_HOSTS) as lab:
        close_ports(lab, "21000-21100")
        assert values(lab.cluster.submit(gang(folder, WITH_MPI), nodes_min=2)) == [[2, 2]] * 3
        with lab.network.on(lab.cluster.status().nodes[0].member.machine):
            subprocess.run(["nft", "insert rule inet site input tcp dport 21050-21100 drop"])
        with pytest.raises(lockstep.RunFailed, match=r"Open the ports .* 21000 to 21100"):
            lab.cluster.submit(gang(folder, WITH_MPI), nodes_min=2).wait()


@pytest.mark.parametrize("netmod", ["ofi", "ucx"])
def test_mpi_keeps_to_a_site_s_range_which_is_tried_first(netmod, tmp_path):
    sandbox.call(with_a_range, tmp_path, netmod)


def interfaces(folder):
    network = sandbox.Network(["near", "far"])
    (folder / "hosts").write_text(f"127.0.1.1 near\n{network.address['far']} far\n")
    subprocess.run(["mount", "--bind", folder / "hosts", "/etc/hosts"], check=True)
    with network.on("near"):
        subprocess.run(["ip", "address", "add", "192.0.2.99/24", "dev", "wire"], check=True)
        return [
            mpi_library.settings([own, "far"], own)["FI_TCP_IFACE"]
            for own in ("near", "192.0.2.99")
        ]


def test_mpi_finds_the_wire_of_a_host_named_by_loopback_or_by_a_second_address(tmp_path):
    assert sandbox.call(interfaces, tmp_path) == ["wire", "wire"]


def in_a_container(folder):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "shm", "/dev/shm"], check=True)
    fill = "np.memmap(rank.scratch / str(rank.number), mode='w+', shape=1 << 21)[:] = 1"
    code = f"{WITH_MPI}        {fill}"
    shape = {"nodes": 2, "cores": 1, "virtual_cores": True}
    return [line["x"] for line in lockstep.run(gang(folder, code), out=folder / "out", **shape)]


def test_ranks_share_more_memory_than_a_small_dev_shm_has(tmp_path):
    assert sandbox.call(in_a_container, tmp_path) == [[2, 2]] * 3


def over_ucx(folder):
    os.environ["MPIR_CVAR_CH4_NETMOD"] = "ucx"  # As in a build that has nothing else.
    body = """while (!(lockstep_begin_step() & LOCKSTEP_STOP)) {
        MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
        x *= !system("echo $UCX_TLS | grep -q tcp");
        lockstep_put("x", &x, "f8", 0, 0), lockstep_end_step();
    }
    usleep(300000 * rank);
    return MPI_Finalize();"""
    with Lab(folder, TWO_HOSTS) as lab:
        return values(lab.cluster.submit(compiled(folder, body, steps=1), nodes_min=2))


def test_an_mpich_with_only_ucx_may_use_tcp_between_hosts(tmp_path):
    assert sandbox.call(over_ucx, tmp_path) == [[2, 2]]


def test_the_sums_of_intel_mpi_are_made_independent_of_the_hosts():
    assert mpi_library.settings(["localhost"], "localhost")["I_MPI_CBWR"] == "1"


@pytest.mark.parametrize(
    "variables",
    [
        "MPIR_CVAR_CH3_PORT_RANGE=50000:50100",
        "MPICH_PORT_RANGE=50000:50100",
        "I_MPI_PORT_RANGE=50000:50100 MPIR_CVAR_CH3_PORT_RANGE=0:0",
        "UCX_TCP_PORT_RANGE=50000-50100 MPIEXEC_PORT_RANGE=40000:40010",
        "FI_TCP_PORT_LOW_RANGE=50000 FI_TCP_PORT_HIGH_RANGE=50100",
        "OMPI_MCA_btl_tcp_port_min_v4=50000 OMPI_MCA_btl_tcp_port_range_v4=101",
    ],
)
def test_a_site_s_range_of_ports_reaches_every_library(variables, monkeypatch):
    monkeypatch.setattr(mpi_library, "_of_node", dict(e.split("=") for e in variables.split()))
    given = mpi_library.settings(["127.0.0.2", "127.0.0.3"], "127.0.0.2")
    assert (given["FI_TCP_PORT_LOW_RANGE"], given["FI_TCP_PORT_HIGH_RANGE"]) == ("50000", "50100")
    assert given["UCX_TCP_PORT_RANGE"] == "50000-50100"
    assert given["OMPI_MCA_btl_tcp_port_range_v4"] == "101"
