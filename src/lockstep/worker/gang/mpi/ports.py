"""The ports on which MPI listens. Each library heeds only its own variables for a range of them.

So a site's range, in any of those spellings, is given to all, and is the one that `reach` tries.
"""

import re
from collections.abc import Mapping

_LIBFABRIC = ("FI_TCP_PORT_LOW_RANGE", "FI_TCP_PORT_HIGH_RANGE")
_OPEN_MPI = ("OMPI_MCA_btl_tcp_port_min_v4", "OMPI_MCA_btl_tcp_port_range_v4")
_OPEN_MPI_6 = tuple(name.replace("v4", "v6") for name in _OPEN_MPI)
_UCX, _MPICH = "UCX_TCP_PORT_RANGE", "MPIR_CVAR_CH3_PORT_RANGE"
_OTHERS = re.compile(r"(MPIR|MPICH|MPIEXEC|I_MPI)_\w*PORT_RANGE")
_PORTS = 1 << 16


def range_in(environment: Mapping[str, str]) -> range | None:
    """If there are several, that of a library counts before that of a launcher."""
    get = environment.get
    ranges = [_between(*(get(name, "") for name in _LIBFABRIC))]
    for first, count in (_OPEN_MPI, _OPEN_MPI_6):
        if (low := get(first, "")).isdecimal() and (size := get(count, str(_PORTS))).isdecimal():
            ranges.append(_between(low, str(int(low) + int(size) - 1)))
    for name in (_UCX, _MPICH, *sorted(filter(_OTHERS.fullmatch, environment))):
        ranges.append(_between(*get(name, "").replace("-", ":").partition(":")[::2]))
    return next(filter(None, ranges), None)


def variables_for(ports: range) -> dict[str, str]:
    low, high = str(ports[0]), str(ports[-1])
    return {
        **dict(zip(_LIBFABRIC, (low, high), strict=True)),
        **dict(zip(_OPEN_MPI + _OPEN_MPI_6, (low, str(len(ports))) * 2, strict=True)),
        _UCX: f"{low}-{high}",
        _MPICH: f"{low}:{high}",
    }


def _between(low: str, high: str) -> range | None:
    if not (low.isdecimal() and high.isdecimal() and int(low)):  # 0 stands for any port.
        return None
    return range(int(low), min(int(high) + 1, _PORTS))
