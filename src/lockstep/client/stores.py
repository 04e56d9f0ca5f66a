"""Moves a run's program and checkpoint copies to and from the nodes that keep them."""

import re
import secrets
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager, suppress
from multiprocessing.pool import ThreadPool
from pathlib import Path

from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.client.links import BulkClient
from lockstep.client.packing import Packed
from lockstep.errors import LockstepError
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol.client import Inspect, Prepare, RunStatus
from lockstep.protocol.record import Member
from lockstep.scratch import OpenFile

RUN_ID = re.compile("[a-z0-9-]+-[0-9a-f]{8}")
_REFUSALS_MAX = 3  # A keeper may be about to make room.
_REFUSED_FOR_S = 3.0  # One that cannot store the run's record takes long to refuse.
_RETRY_S = 0.05
_LOOK_EVERY_S = 2.0


def new_run_id(name: str) -> str:
    slug = "-".join(re.findall("[a-z0-9]+", name.lower()))[:40].strip("-")
    return f"{slug or 'run'}-{secrets.token_hex(4)}"


@contextmanager
def visiting(
    leader: Leader, member: Member, states: Collection[str], after_s: float = 0.0
) -> Iterator[VaultClient]:
    """A large copy may wait minutes for a disk, so only the leader can tell that a node is gone.

    The link breaks once the node has been in one of `states` for `after_s`.
    """

    def watch() -> None:
        well_at = time.monotonic()
        while not over.wait(_LOOK_EVERY_S):
            with suppress(LockstepError, OSError):
                found = {each.member.name: each.state for each in leader.survey().nodes}
                if found.get(member.name, "silent") not in states:
                    well_at = time.monotonic()
                elif time.monotonic() - well_at > after_s and not over.is_set():
                    vault.interrupt()

    over = threading.Event()
    with BulkClient(leader.access.credential, member) as vault:
        threading.Thread(target=watch, daemon=True).start()
        try:
            yield vault
        finally:
            over.set()


def upload(
    leader: Leader,
    status: RunStatus,
    packed: Packed,
    copies: Sequence[Path] = (),
    is_new: bool = False,
) -> tuple[str, ...]:
    """Returns two keepers, once they have everything. A keeper that fails is replaced."""
    run = status.record.id
    served: set[Member] = set()
    refusals = Counter[str]()
    deadline = None

    def serve(keeper: Member) -> str | None:
        """Returns what went wrong."""
        began = time.monotonic()
        try:
            with visiting(leader, keeper, ("silent", "disk failing")) as vault:
                vault.upload_bundle(run, Path(packed.file))
                for path in copies:
                    vault.upload_copy(run, path)
        except (OSError, Unavailable) as error:
            if isinstance(error, Unavailable):
                is_slow = time.monotonic() - began > _REFUSED_FOR_S
                refusals[keeper.name] += _REFUSALS_MAX if is_slow else 1
            return f"node {keeper.name}: {error}"
        served.add(keeper)
        return None

    while True:
        keepers = [each for each in status.stores if each.name in status.record.keepers]
        with ThreadPool(2) as threads:  # Unlike an executor, it does not hold up Ctrl-C.
            troubles = threads.map(serve, [each for each in keepers if each not in served])
        trouble = next(filter(None, troubles), "fewer than two machines are up")
        if len(served.intersection(keepers)) >= 2:
            status = leader.ask(Prepare(run, is_new))  # A keeper may have been drained meanwhile.
            if {each.name for each in served}.issuperset(status.record.keepers):
                return status.record.keepers
            continue
        deadline = deadline or time.monotonic() + PATIENCE_S
        if time.monotonic() > deadline:
            raise LockstepError(f"the program could not be stored on two machines ({trouble})")
        time.sleep(_RETRY_S)
        refusing = tuple(name for name, times in refusals.items() if times >= _REFUSALS_MAX)
        status = leader.ask(Prepare(run, is_new, refusing))


def download_bundle(leader: Leader, run: str) -> Packed:
    status = leader.ask(Inspect(run))
    spec, trouble = status.record.spec, "no node that keeps it is up"
    with tempfile.TemporaryDirectory() as scratch:
        path = Path(scratch) / "bundle.zip"
        for store in status.stores:
            try:
                with VaultClient(leader.access.credential, store) as vault:
                    vault.download_bundle(run, spec.bundle, path)
                return Packed(spec.name, OpenFile(path))
            except (OSError, Unavailable) as error:
                trouble = str(error)
    raise Unavailable(f"cannot get the program of run {run}: {trouble}")
