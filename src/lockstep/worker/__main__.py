"""`python -m lockstep.worker SOCKET_FD FOLDER MODE [--no-preload RANKS]`. An agent starts it."""

import socket
import sys
from contextlib import suppress
from pathlib import Path

from lockstep.worker.server import NO_PRELOAD, serve

ranks_max = int(sys.argv[5]) if NO_PRELOAD in sys.argv[4:] else None
agent = socket.socket(fileno=int(sys.argv[1]))
with suppress(ConnectionError):  # The agent has let go of it, as when a run stops while it loads.
    serve(agent, Path(sys.argv[2]), sys.argv[3], ranks_max)
