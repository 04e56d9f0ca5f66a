"""How much this machine's network link carries, for all its processes together."""

import math
from pathlib import Path

_WINDOW_S = 0.5  # A shaped link lets a shorter burst pass at full speed.
_RECEIVED, _SENT = 0, 8  # The columns of bytes.


class Traffic:
    def __init__(self, table: Path = Path("/proc/net/dev")) -> None:
        self._table = table
        self._totals: dict[str, tuple[int, int]] = {}
        self._read_at, self._rate = -math.inf, 0.0

    def rate(self, now: float) -> float:
        """The bytes a second that its busiest interface has lately carried, in each direction."""
        if (elapsed_s := now - self._read_at) >= _WINDOW_S:
            before, self._totals, self._read_at = self._totals, self._read(), now
            both_ways = (
                min(received - before[name][0], sent - before[name][1])
                for name, (received, sent) in self._totals.items()
                if name in before
            )
            self._rate = max([0, *both_ways]) / elapsed_s
        return self._rate

    def _read(self) -> dict[str, tuple[int, int]]:
        lines = self._table.read_text(errors="replace").splitlines()[2:]
        rows = {name.strip(): rest.split() for name, rest in (e.rsplit(":", 1) for e in lines)}
        rows.pop("lo", None)
        return {name: (int(row[_RECEIVED]), int(row[_SENT])) for name, row in rows.items()}
