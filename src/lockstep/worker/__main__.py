"""`python -m lockstep.worker SOCKET_FD FOLDER MODE [--no-preload]`. An agent starts it."""

import socket
import sys
from contextlib import suppress
from pathlib import Path

from lockstep.worker.server import NO_PRELOAD, serve

agent = socket.socket(fileno=int(sys.argv[1]))
with suppress(ConnectionError):  # The agent has let go of it, as when a run stops while it loads.
    serve(agent, Path(sys.argv[2]), sys.argv[3], preload=NO_PRELOAD not in sys.argv[4:])
