"""python -m lockstep.vault SOCKET_FD DATA_DIR CREDENTIAL BIND_HOST PORT NODE_NAME [CHECKPOINTS]"""

import contextlib
import logging
import os
import signal
import socket
import sys
import threading
from pathlib import Path
from typing import NoReturn

from lockstep.errors import LockstepError
from lockstep.file_system import LOCAL
from lockstep.linux import oom, syscalls
from lockstep.net.credentials import Credential
from lockstep.vault.exporter import Exporter
from lockstep.vault.process import Process
from lockstep.vault.service import Service
from lockstep.vault.transfer.network import Network

log = logging.getLogger("lockstep.vault")


def die(error: BaseException | None) -> NoReturn:
    """A thread that fails must not leave requests unanswered. Ending is safe at any moment."""
    expected = isinstance(error, LockstepError | OSError)
    log.error("%s", error, exc_info=None if expected else error)
    os._exit(1)


def main(arguments: list[str]) -> NoReturn:
    if len(arguments) not in (6, 7):
        sys.exit(f"usage: {__doc__}")
    socket_fd, folder, credential, host, port, node, *shared = arguments
    logging.basicConfig(format=f"%(asctime)s vault of {node.replace('%', '%%')}: %(message)s")
    threading.excepthook = lambda failure: die(failure.exc_value)
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The agent decides when to stop.
    oom.die_early(oom.VAULT)
    syscalls.allow_all_descriptors()
    with contextlib.suppress(OSError):  # A thread that wakes then interrupts no task or sibling.
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    syscalls.share_one_heap()
    # Freeing a large block teaches glibc to keep smaller ones, instead of faulting them in anew.
    bytes(4 << 20)
    try:
        agent = socket.socket(fileno=int(socket_fd))
        agent.setblocking(True)
        process, network = Process(agent), Network(Credential(credential), (host, int(port)))
        exporter = Exporter(Path(*shared), node) if shared else None
        process.serve(Service(process, LOCAL, network, Path(folder), node, exporter))
    except Exception as error:
        die(error)
    os._exit(0)


if __name__ == "__main__":
    main(sys.argv[1:])
