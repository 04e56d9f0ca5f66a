"""Lets a run on a cluster go on, as it was or with another program or policy."""

import json
import logging
from collections.abc import Callable
from contextlib import suppress

from msgspec import structs

from lockstep.client import continuing, stores
from lockstep.client.continuing import Verdict
from lockstep.client.leader import Leader, Unreachable, new_ticket
from lockstep.client.packing import Packed, Source, pack
from lockstep.client.rank_count import Offer
from lockstep.client.steering import check as check_steering
from lockstep.client.steering import require_no_code, require_no_other_text, warn_of_steering
from lockstep.errors import LockstepError
from lockstep.net.vault_client import Unavailable
from lockstep.output import versions
from lockstep.protocol import client as ask
from lockstep.protocol.client import RunStatus
from lockstep.protocol.policy import Policy
from lockstep.protocol.record import Phase, RunRecord, RunSpec

log = logging.getLogger(__name__)

_UNDO_S = 5.0


class Resumption:
    def __init__(
        self, leader: Leader, id: str, until: Callable[[Callable[[RunStatus], bool]], RunStatus]
    ) -> None:
        """`until` waits for a status that meets a condition."""
        self._id = id
        self._leader = leader
        self._until = until

    def resume(
        self, program: "Source | None", policy: str | None, accept_changed_inputs: bool
    ) -> RunStatus:
        changes = program is not None or policy is not None
        record = self._leader.ask(ask.Inspect(self._id, to_change=changes)).record
        if program is None or record.first_result:
            self._require_uploaded(record)
        if not changes:
            return self._resume_unchanged(record)
        chosen, packed = Policy.parse(policy) if policy else None, None
        if program is not None:
            packed = self._next_program(program, record, accept_changed_inputs)
        # A run that goes on does so until the upload is over, since this process may die in it.
        keepers = self._upload_beside(packed) if packed and not record.phase.stopped else None
        # All that takes time, in which someone else may have stopped, resumed or changed the run.
        found = self._leader.ask(ask.Inspect(self._id, to_change=True)).record
        was_under_way, halted = not found.phase.stopped, None
        cancel = ask.Cancel(self._id, to_change=True, ticket=new_ticket())
        try:
            # Whatever the record shows, since a later one may have another program or policy.
            halted = self._leader.ask(cancel).record
            was_under_way |= halted.obeyed.resumed != found.obeyed.resumed
            was_under_way &= halted.phase is Phase.CANCELLED
            old = halted.spec
            spec = structs.replace(old, policy=chosen or old.policy)
            if packed:
                kept = ("policy", "trace", "nodes_min", "nodes_max")
                spec = packed.spec(**{name: getattr(spec, name) for name in kept})
                spec = structs.replace(spec, name=old.name)
            bundle = record.spec.bundle if packed else old.bundle  # It was checked against that.
            order = ask.Resume(self._id, spec, replaces=(bundle, old.policy))
            return self._go_on(halted, packed, order, is_uploaded=keepers == halted.keepers)
        except BaseException as error:
            is_refusal = isinstance(error, LockstepError) and not isinstance(error, Unreachable)
            leader = self._leader if is_refusal else Leader(self._leader.access, _UNDO_S)
            may_be_halted = halted is not None or isinstance(error, KeyboardInterrupt)
            if was_under_way and may_be_halted:  # No refusal or Ctrl-C leaves the run cancelled.
                with suppress(LockstepError):
                    now = leader.ask(ask.Inspect(self._id)).record
                    if halted is None or now.obeyed.resumed <= halted.obeyed.resumed:
                        own = dict(now.tickets).get(cancel.ticket, found.obeyed.cancelled)
                        leader.ask(ask.Resume(self._id, undoes=own))
            raise

    def _upload_beside(self, packed: Packed) -> tuple[str, ...] | None:
        """Returns the keepers that have it. Only a stopped run gets others in place of bad ones."""
        try:
            return stores.upload(self._leader, self._leader.ask(ask.Prepare(self._id)), packed)
        except Unreachable:
            raise
        except LockstepError:
            return None

    def restart(self, packed: Packed | None, spec: RunSpec) -> RunStatus:
        if not (record := self._status().record).phase.stopped:
            self._leader.ask(ask.Cancel(self._id, to_change=spec.after(record.spec) != record.spec))
        return self._go_on(record, packed, ask.Resume(self._id, spec))

    def _status(self) -> RunStatus:
        return self._leader.ask(ask.Inspect(self._id))

    def _go_on(
        self, record: RunRecord, packed: Packed | None, order: ask.Resume, is_uploaded: bool = False
    ) -> RunStatus:
        if packed:
            warn_of_steering(record)
            if not is_uploaded:
                stores.upload(self._leader, self._leader.ask(ask.Prepare(self._id)), packed)
            order = structs.replace(order, topology=packed.topology, doubts=(*packed.doubts,))
        return self._leader.ask(order)

    def _resume_unchanged(self, record: RunRecord) -> RunStatus:
        """A run that is about to stop ignores a resume. A restored ledger shows that only late."""
        if record.phase.stopped or record.stop_after is None:
            record = (status := self._leader.ask(ask.Resume(self._id))).record
            is_paused_since = record.obeyed.paused > record.obeyed.resumed
            if record.stop_after is None or record.error or is_paused_since:
                return status
        self._await_stop(record)
        return self._leader.ask(ask.Resume(self._id))

    def _await_stop(self, seen: RunRecord) -> None:
        """For a resume, which must undo no cancel or failure that its user has not seen."""
        log.warning("Run %s is about to stop, and is resumed once it has.", self._id)
        now = self._until(lambda it: it.record.stop_after is None or it.record.phase.stopped).record
        if now.phase is Phase.CANCELLED or now.error not in ("", seen.error):
            raise LockstepError(f"run {self._id} is {now.phase} now, so it was not resumed")

    def _require_uploaded(self, record: RunRecord) -> None:
        never_began = record.phase is Phase.CANCELLED and not record.attempt
        if record.phase is Phase.UPLOADING or (never_began and self._program() is None):
            raise LockstepError(
                f"the upload of run {self._id} has not ended, or its nodes do not answer: "
                "if its `submit` was stopped, delete the run and submit it again"
            )

    def _program(self) -> Packed | None:
        with suppress(Unavailable):
            return stores.download_bundle(self._leader, self._id)
        return None

    def _next_program(self, program: Source, record: RunRecord, accept: bool) -> Packed | None:
        """The bundle to resume with. None if this very program has made all the steps."""
        old, before = record.spec, self._program()
        manifest = before.manifest if before and record.published >= 0 else None
        swept = before.manifest.parameters if before else json.loads(old.parameters or "{}")
        if callable(program) and not before:
            swept = {}  # A factory brings its own.
        offer = Offer(old.partitions, is_final=True, is_remote=True)
        packed = pack(program, manifest, offer, swept)
        before = before or (packed if packed.digest == old.bundle else None)
        record = self._status().record  # Packing takes time.
        accept |= record.reach < 0 and record.phase.stopped and record.settled
        if before is None and not accept:
            _require_comparable(record, packed)
        made = versions.updated((), 0, record, (before.manifests if before else {}).get)
        earlier = continuing.in_record(record, made)
        verdict = continuing.verdict_on(earlier, packed, accept)
        if verdict is Verdict.COMPLETE and earlier.published == old.steps:  # Or it cuts the run.
            return None
        if before and before.is_foreign:
            require_no_code(old.steering, f"run {self._id}")
        require_no_other_text(packed, old.steering, record.published + 1)
        check_steering(packed, old.steering, record.published + 1)
        return packed.after(before) if before else packed


def _require_comparable(record: RunRecord, packed: Packed) -> None:
    """For a run whose program no node can give: its record must tell enough."""
    if record.spec.parameters is None:
        unknown = "the values that a sweep may have given it are not known"
    elif not all(each.may_change for each in packed.manifest.inputs.values()):
        unknown = "its input files cannot be compared with these"
    else:
        return
    raise LockstepError(
        f"cannot get the program of run {record.id}. So {unknown}: try again when its nodes are "
        f"back, or go on regardless with {continuing.HOW_TO_ACCEPT}"
    )
