"""Every fault, and the moments at which one can strike.

A fault is a context manager: entering injects it, and leaving mends what can be mended.
"""

import contextlib
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass

import psutil

from lockstep.protocol.record import Phase
from tests.faults import disks, loads, sandbox
from tests.faults.observers import now
from tests.processes import send
from tests.promises import history as h


@dataclass(frozen=True)
class Fault:
    inject: Callable
    stops_run: bool = False  # Otherwise new steps must be published while it lasts.
    needs: str = ""  # "network", "small disks", "backups" or "etcd".


FAULTS: dict[str, Fault] = {}
MOMENTS: dict[str, Callable] = {}


def fault(**traits):
    def register(function):
        FAULTS[function.__name__] = Fault(contextlib.contextmanager(function), **traits)

    return register


def moment(function):
    MOMENTS[function.__name__] = contextlib.contextmanager(function)


def any_node(trial, but=()):
    node = trial.random.choice([each for each in trial.lab.nodes if each not in but])
    trial.say(f"  on {node}")
    return node


def children(trial, node, module):
    """The node's vault, or its fork server and then its workers."""
    found = []
    for process in trial.lab.processes(node):
        with contextlib.suppress(psutil.Error):
            found += [process] * (f"lockstep.{module}" in process.cmdline())
    return found


def everyone(trial):
    return [*trial.lab.host, sandbox.OUTSIDE]


# Processes.


@fault()
def workers_killed(trial):
    send(children(trial, any_node(trial), "worker")[1:], signal.SIGKILL)
    yield


@fault()
def workers_frozen(trial):
    with trial.lab.frozen(children(trial, any_node(trial), "worker")[1:]):
        yield


@fault()
def fork_server_killed(trial):
    send(children(trial, any_node(trial), "worker")[:1], signal.SIGKILL)
    yield


@fault()
def vault_killed(trial):
    send(children(trial, any_node(trial), "vault"), signal.SIGKILL)
    yield


@fault()
def vault_frozen(trial):
    with trial.lab.frozen(children(trial, any_node(trial), "vault")):
        yield


@fault()
def agent_killed(trial):
    """It starts again at once."""
    send(trial.lab.processes(any_node(trial))[:1], signal.SIGKILL)
    yield


@fault()
def agent_frozen(trial):
    with trial.lab.frozen(trial.lab.processes(any_node(trial))[:1]):
        yield


@fault()
def node_killed(trial):
    with trial.lab.down(any_node(trial)):
        yield


@fault()
def machine_frozen(trial):
    with trial.lab.frozen(trial.lab.processes(*trial.lab.on_host_of(any_node(trial)))):
        yield


@contextlib.contextmanager
def without_power(trial, name):
    """Unlike a killed process, a dead machine resets no connection."""
    with trial.lab.cut([name], everyone(trial)), trial.lab.down(*trial.lab.on_host_of(name)):
        yield


@fault(needs="network")
def machine_dead(trial):
    with without_power(trial, any_node(trial)):
        yield


@fault(needs="network")
def leaders_machine_dead(trial):
    with without_power(trial, trial.leader()):
        yield


@fault()
def leader_killed(trial):
    with trial.lab.down(trial.leader()):
        yield


@fault()
def leader_frozen(trial):
    """It wakes, and believes that it leads."""
    with trial.lab.frozen(trial.lab.processes(trial.leader())):
        yield


@fault(stops_run=True)
def controllers_killed(trial):
    with trial.lab.down(*trial.lab.controllers):
        yield


@fault(stops_run=True)
def controllers_frozen(trial):
    with trial.lab.frozen(trial.lab.processes(*trial.lab.controllers)):
        yield


@fault(needs="etcd")
def member_killed(trial):
    with trial.lab.down(trial.random.choice(trial.lab.members)):
        yield


@fault(needs="etcd")
def member_frozen(trial):
    with trial.lab.frozen(trial.lab.processes(trial.random.choice(trial.lab.members))):
        yield


@fault(stops_run=True)
def ledger_frozen(trial):
    with trial.lab.frozen(trial.lab.processes(*trial.lab.members)):
        yield


@fault(stops_run=True)
def everything_killed(trial):
    with trial.lab.down(*trial.lab.host):
        yield


@fault()
def client_killed(trial):
    trial.client.kill()
    trial.client.wait()
    yield
    trial.until_the_end.callback(trial.start_client)


@fault()
def client_frozen(trial):
    with trial.lab.frozen([trial.client]):
        yield


# The network.


@contextlib.contextmanager
def cut_off(trial, node, senders, receivers, both_ways=True):
    trial.note(h.Cut(now(), node))
    with trial.lab.cut(senders, receivers, both_ways):
        yield
    trial.note(h.Healed(now(), node, []))


@fault(needs="network")
def cut_from_controllers(trial):
    with cut_off(trial, node := any_node(trial), [node], trial.lab.controllers):
        yield


@fault(needs="network")
def cut_from_everything(trial):
    with cut_off(trial, node := any_node(trial), [node], everyone(trial)):
        yield


@fault(needs="network")
def deaf(trial):
    with cut_off(trial, node := any_node(trial), everyone(trial), [node], both_ways=False):
        yield


@fault(needs="network")
def mute(trial):
    with cut_off(trial, node := any_node(trial), [node], everyone(trial), both_ways=False):
        yield


@fault(needs="network")
def cut_from_a_peer(trial):
    with trial.lab.cut([node := any_node(trial)], [any_node(trial, but=[node])]):
        yield


@fault(needs="network")
def cut_from_its_partner_one_way(trial):
    layout = trial.record.plan.layouts[-1]
    node = trial.random.choice(layout.nodes)
    with trial.lab.cut([node], [layout.partner_of[node] or node], both_ways=False):
        yield


@fault(needs="network")
def cut_from_all_peers(trial):
    with trial.lab.cut([any_node(trial)], trial.lab.nodes):
        yield


@fault(needs="network")
def leader_cut_from_ledger(trial):
    with trial.lab.cut([trial.leader()], trial.lab.members):
        yield


@fault(needs="network")
def leader_cut_from_nodes(trial):
    with trial.lab.cut([trial.leader()], trial.lab.nodes):
        yield


# Disks.


@contextlib.contextmanager
def other_disk(trial, node, old):
    trial.say(f"  on {node}")
    with trial.lab.down(node):
        trial.replace_disk(node, old)
    yield


@fault()
def node_wiped(trial):
    with other_disk(trial, trial.sacrifice, old=False):
        yield


@fault(needs="backups")
def node_with_old_disk(trial):
    with other_disk(trial, trial.sacrifice, old=True):
        yield


def damage(trial, node, harm):
    trial.say(f"  on {node}")
    with trial.ruining(node):
        for shelf in ("pieces", "carried"):
            for copy in disks.copies(trial.lab.disk(node), shelf):
                harm(copy)


@fault()
def copies_corrupted(trial):
    """Under a running node. Another one then restarts, so that the copies are needed."""
    with trial.lab.frozen(trial.lab.processes(trial.sacrifice)):
        damage(trial, trial.sacrifice, disks.flip_a_bit)
        send(trial.lab.processes(any_node(trial, but=[trial.sacrifice]))[:1], signal.SIGKILL)
    yield


@fault()
def copies_truncated(trial):
    with trial.lab.down(trial.sacrifice):
        damage(trial, trial.sacrifice, disks.truncate)
    yield


@fault()
def every_file_damaged(trial):
    """Its term, records, results and programs too."""
    with trial.lab.down(node := trial.sacrifice), trial.ruining(node):
        trial.say(f"  on {node}")
        for path in sorted(trial.lab.disk(node).rglob("*")):
            if path.is_file():
                disks.scramble(path, trial.random)
    yield


@contextlib.contextmanager
def filled(trial, name):
    filler = trial.lab.disk(name).parent / "filler"
    with filler.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(1 << 20))
    yield
    filler.unlink(missing_ok=True)


@fault(stops_run=True, needs="small disks")
def disk_full(trial):
    with filled(trial, any_node(trial)):
        yield


@fault(stops_run=True, needs="small disks")
def ledger_disks_full(trial):
    """The ledger also restarts, since files that it has open have room to spare."""
    with contextlib.ExitStack() as full:
        with trial.lab.down(*trial.lab.members):
            for member in trial.lab.members:
                full.enter_context(filled(trial, member))
        yield


@contextlib.contextmanager
def other_ledger(trial, members, old):
    with trial.lab.down(*members):
        for member in members:
            trial.lab.replace_disk(member, old)
    yield


@fault(needs="etcd")
def member_wiped(trial):
    with other_ledger(trial, trial.lab.members[:1], old=False):
        yield


@fault(needs="etcd, backups")
def member_with_old_disk(trial):
    with other_ledger(trial, trial.lab.members[:1], old=True):
        yield


@fault()
def ledger_lost(trial):
    with trial.lab.down(*trial.lab.members):
        trial.replace_ledger(old=False)
    yield


@fault(needs="backups")
def ledger_restored_from_backup(trial):
    with trial.lab.down(*trial.lab.members):
        trial.replace_ledger(old=True)
    yield


# Moments. The short ones are held open by freezing a process until the fault is in.


@moment
def any_time(trial):
    time.sleep(trial.random.uniform(0, 1))
    yield


@moment
def peak_cost(trial):
    trial.until("peak cost", lambda: (trial.record.saved + 1) % loads.CYCLE in loads.PEAK)
    yield


@moment
def full_lag(trial):
    trial.until("a lag of 3", lambda: trial.record.saved - trial.record.published == 3)
    yield


@moment
def saving(trial):
    def half_saved():
        counts = [len(each) for each in trial.machines_with(trial.record.saved + 1)]
        return max(counts) > 0 and min(counts) < 2

    with trial.lab.frozen(children(trial, any_node(trial), "vault")):
        _at_most(1.5, half_saved)
        yield


@moment
def publishing(trial):
    """The result is computed, and the leader has yet to commit it."""

    def analysed():
        record = trial.record
        carried = {
            each.manifest.key.partition
            for node in trial.lab.nodes
            for each in disks.copies(trial.lab.disk(node), "carried")
            if each.manifest.key.step > record.published
        }
        return len(carried) == record.spec.partitions

    trial.until("a saved step", lambda: trial.record.saved > trial.record.published)
    with trial.lab.frozen(trial.lab.processes(trial.leader())):
        _at_most(1.0, analysed)
        yield


@contextlib.contextmanager
def _in_recovery(trial):
    generation, victim = trial.record.generation, any_node(trial)
    with trial.lab.frozen(children(trial, any_node(trial, but=[victim]), "vault")):
        send(trial.lab.processes(victim)[:1], signal.SIGKILL)
        trial.until("a recovery", lambda: trial.record.generation > generation)
        yield


@moment
def recovering(trial):
    with _in_recovery(trial):
        yield


@moment
def rebuilding(trial):
    with _in_recovery(trial):
        pass
    trial.until("its end", lambda: trial.record.phase is Phase.RUNNING)
    yield


def _at_most(seconds, condition):
    deadline = now() + seconds
    while now() < deadline and not condition():
        time.sleep(0.005)
