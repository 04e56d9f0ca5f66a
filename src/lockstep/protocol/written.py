"""Which steps have written copies. In such a step every partition has one, if only an empty one.

So a home knows its share from the record alone, and the record grows with the changes of a run's
rhythm, not with its steps. See journal/written-files.md.
"""

from msgspec import Struct

STRETCHES_MAX = 64


class WrittenSteps(Struct, frozen=True, array_like=True):
    """A function of the published results alone, so a lost ledger comes to the same again."""

    stretches: tuple[tuple[int, int, int], ...] = ()  # The arguments of `range`.
    all_from: int | None = None  # A run without a rhythm has them in every step from this one on.

    def __contains__(self, step: int) -> bool:
        return self.demands(step) or any(step in range(*each) for each in self.stretches)

    def demands(self, step: int) -> bool:
        """Whether a step must have them even if it has written nothing."""
        return self.all_from is not None and step >= self.all_from

    def after(self, step: int, has_written: bool, unstarted: int) -> "WrittenSteps":
        """Once `step` is published, perhaps again. No node begins `unstarted` without knowing."""
        if self.demands(step):
            return self
        steps = [each for at in self.stretches if (each := range(at[0], min(at[1], step), at[2]))]
        if has_written:
            last = steps[-1] if steps else range(0)
            if len(last) == 1 or (last and step == last[-1] + last.step):
                steps[-1] = range(last.start, step + 1, step - last[-1])
            else:
                steps.append(range(step, step + 1))
        all_from = self.all_from if self.demands(unstarted - 1) else None
        if all_from is None and len(steps) >= STRETCHES_MAX:
            all_from = unstarted
        stretches = ((each[0], each[-1] + 1, each.step if each[1:] else 1) for each in steps)
        return WrittenSteps(tuple(stretches), all_from)
