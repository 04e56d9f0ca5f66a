import subprocess

import pytest

from lockstep.linux import traffic
from tests.faults import sandbox


def table(**totals):
    rows = (
        f"{name:>6}:{got} {'0 ' * 7}{sent} {'0 ' * 7}\n" for name, (got, sent) in totals.items()
    )
    return "Inter-|   Receive\n face |bytes\n" + "".join(rows)


def test_only_the_node_s_own_link_counts_and_by_its_lesser_direction(tmp_path, monkeypatch):
    monkeypatch.setattr(traffic, "interfaces_with", lambda addresses: {"eth0"})
    meter = traffic.Traffic(path := tmp_path / "dev")
    path.write_text(table(eth0=(100, 100), eth1=(0, 0)))
    assert meter.rate({"192.0.2.1"}, 10.0) == 0
    path.write_text(table(eth0=(700, 500), eth1=(5000, 5000)))
    assert meter.rate({"192.0.2.1"}, 12.0) == 200


def find_interfaces():
    for command in (
        "link add one type veth peer name two",
        "address add 192.0.2.1/24 dev one",
        "address add 198.51.100.1/24 dev two",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    assert traffic.interfaces_with({"127.0.0.1", "192.0.2.1"}) == {"one"}
    assert traffic.interfaces_with({"::ffff:198.51.100.1"}) == {"two"}
    assert traffic.Traffic().rate({"192.0.2.1"}, 0.0) == 0


@pytest.mark.skipif(not sandbox.available(), reason="needs user namespaces")
def test_an_interface_is_found_by_its_address():
    sandbox.call(find_interfaces)
