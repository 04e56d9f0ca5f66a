from lockstep.linux.traffic import Traffic


def table(**totals):
    rows = (
        f"{name:>6}:{got} {'0 ' * 7}{sent} {'0 ' * 7}\n" for name, (got, sent) in totals.items()
    )
    return "Inter-|   Receive\n face |bytes\n" + "".join(rows)


def test_a_link_counts_by_its_lesser_direction_and_loopback_not_at_all(tmp_path):
    traffic = Traffic(path := tmp_path / "dev")
    path.write_text(table(lo=(0, 0), eth0=(100, 100), eth1=(0, 0)))
    assert traffic.rate(10.0) == 0
    path.write_text(table(lo=(9000, 9000), eth0=(700, 500), eth1=(5000, 20), new=(800, 800)))
    assert traffic.rate(12.0) == 200


def test_this_machine_s_table_is_read():
    assert Traffic().rate(0.0) == 0
