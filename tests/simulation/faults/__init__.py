"""Every fault. `FAULTS` has them by name."""

# ruff: noqa: F401

from tests.simulation.faults.compound import (
    cut_rack,
    lose_all_power,
    lose_last_machine,
    lose_pair,
    lose_rack,
    stop_cluster,
    take_turns,
)
from tests.simulation.faults.control import (
    cut_leader,
    kill_controllers,
    kill_leader,
    lose_ledger,
    lose_ledger_member,
    pause_controllers,
    pause_leader,
    restore_ledger,
    stop_leader,
    stop_ledger,
)
from tests.simulation.faults.disks import (
    corrupt_copies,
    empty_disk,
    fail_disk,
    fill_disk,
    old_disk,
    rot_segments,
    ruin_piece,
    slow_disk,
)
from tests.simulation.faults.network import (
    cut_from_all,
    cut_from_controllers,
    cut_from_peer,
    delay_packets,
    keep_resetting_links,
    lose_messages,
    reset_links,
    scramble_grants,
    split_cluster,
)
from tests.simulation.faults.nodes import (
    destroy_machine,
    freeze_machine,
    give_up_destroyed_machines,
    join_node,
    jump_clock,
    kill_fork_server,
    kill_node,
    kill_worker,
    lose_power,
    pause_node,
    pause_worker,
    replace_destroyed_machines,
    slow_node,
    tear_write,
)
from tests.simulation.faults.people import (
    cancel_run,
    drain_node,
    pause_clients,
    pause_run,
    retire_node,
)
from tests.simulation.faults.script import FAULTS, changed
