"""Moves a run's program and checkpoint copies to and from the nodes that keep them."""

import re
import secrets
import tempfile
import time
from collections.abc import Sequence
from multiprocessing.pool import ThreadPool
from pathlib import Path

from lockstep.client.leader import PATIENCE_S, Leader
from lockstep.client.packing import Packed
from lockstep.errors import LockstepError
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.protocol.client import Inspect, Prepare, RunStatus
from lockstep.protocol.record import Member
from lockstep.scratch import OpenFile

_RETRY_S = 0.05


def new_run_id(name: str) -> str:
    slug = "-".join(re.findall("[a-z0-9]+", name.lower()))[:40].strip("-")
    return f"{slug or 'run'}-{secrets.token_hex(4)}"


def upload(leader: Leader, status: RunStatus, packed: Packed, copies: Sequence[Path] = ()) -> None:
    """Returns once two keepers have everything. A keeper that fails is replaced."""
    run = status.record.id
    served: set[Member] = set()
    deadline = None

    def serve(keeper: Member) -> str | None:
        """Returns what went wrong."""
        try:
            with VaultClient(leader.access.credential, keeper) as vault:
                vault.upload_bundle(run, Path(packed.file))
                for path in copies:
                    vault.upload_copy(run, path)
        except (OSError, Unavailable) as error:
            return f"node {keeper.name}: {error}"
        served.add(keeper)
        return None

    while True:
        keepers = [each for each in status.stores if each.name in status.record.keepers]
        with ThreadPool(2) as threads:  # Unlike an executor, it does not hold up Ctrl-C.
            troubles = threads.map(serve, [each for each in keepers if each not in served])
        trouble = next(filter(None, troubles), "fewer than two machines are up")
        if len(served.intersection(keepers)) >= 2:
            status = leader.ask(Prepare(run))  # A keeper may have been drained meanwhile.
            if {each.name for each in served}.issuperset(status.record.keepers):
                return
            continue
        deadline = deadline or time.monotonic() + PATIENCE_S
        if time.monotonic() > deadline:
            raise LockstepError(f"the program could not be stored on two machines ({trouble})")
        time.sleep(_RETRY_S)
        status = leader.ask(Prepare(run))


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
