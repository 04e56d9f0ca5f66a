"""Finds out which published results the nodes no longer have, so that a reader can go past them."""

from dataclasses import dataclass

from lockstep.net.credentials import Credential
from lockstep.net.vault_client import VaultClient
from lockstep.protocol import homes
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import Kind, RunRecord
from lockstep.words import few, span

_STEPS_AT_ONCE = 4096


@dataclass(frozen=True)
class Gap:
    steps: range
    silent: list[str]  # Nodes that have kept the run's results, and did not answer.
    is_final: bool  # The run has no step after it.

    def __str__(self) -> str:
        what = f"what was published for {span(self.steps)}"
        if self.silent:
            text = f"{what} is on no node that is up, but may be on {few(self.silent)}"
        else:
            text = f"{what} is gone: no node has a good copy"
        if self.is_final:
            return text
        after = self.steps.stop
        return (
            f"{text}. To get the later steps, fetch into a new folder "
            f"with --from-step {after} (in Python, start={after})"
        )


def find(credential: Credential, status: RunStatus, first: int) -> Gap | None:
    """The results from `first` on that no node has. `None` if one has that step after all.

    `status` has the run's plan, which names the homes of its results.
    """
    record = status.record
    steps = range(first, record.published + 1)
    names = homes.sources(record, record.key(Kind.RESULT, first, 0))
    members = record.plan.member | {store.name: store for store in status.stores}
    silent = set(names)
    for store in (members[name] for name in names if name in members and steps):
        try:
            with VaultClient(credential, store) as vault:
                steps = range(first, _first_held(vault, record, steps))
        except OSError:
            continue
        silent.discard(store.name)
    return Gap(steps, sorted(silent), steps.stop >= record.spec.steps) if steps else None


def _first_held(vault: VaultClient, record: RunRecord, steps: range) -> int:
    """Or else the step after `steps`."""
    for at in range(0, len(steps), _STEPS_AT_ONCE):
        keys = [record.key(Kind.RESULT, step, 0) for step in steps[at : at + _STEPS_AT_ONCE]]
        for manifest, _ in vault.copies(keys):
            return manifest.key.step
    return steps.stop
