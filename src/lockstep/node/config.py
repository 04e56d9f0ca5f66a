"""How a node is started."""

from dataclasses import dataclass
from pathlib import Path

from lockstep.protocol.checkpoints import SharedFolder
from lockstep.protocol.confinement import Allowance


@dataclass(frozen=True)
class NodeConfig:
    name: str
    machine: str  # Nodes of one machine never count as two copies.
    data: Path
    credential: Path
    controllers: list[tuple[str, int]]
    bind: str
    host: str  # Where others reach it.
    rack: str = ""
    port: int = 0
    vault_port: int = 0
    cpus: list[int] | None = None
    cores: int | None = None  # Without `cpus`: how many of the usable ones. 0 only stores.
    virtual: bool = False
    slowdown: float = 1.0  # Stretches sleeping tasks on virtual cores.
    memory_bytes: int | None = None  # For blocks. The default is most of the machine's.
    allowance: Allowance | None = None  # With one, the runs' processes are confined.
    checkpoints: SharedFolder | None = None
