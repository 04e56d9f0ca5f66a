"""`python -m lockstep.worker SOCKET_FD FOLDER MODE [--no-preload LOADED]`."""

import socket
import sys
from contextlib import suppress
from pathlib import Path

from msgspec import json

from lockstep.protocol.work import Loaded
from lockstep.worker.server import KEEPS_FILES, NO_PRELOAD, serve

known = sys.argv[4:]
loaded = json.decode(known[1], type=Loaded) if NO_PRELOAD in known else None
agent = socket.socket(fileno=int(sys.argv[1]))
with suppress(ConnectionError):  # The agent has let go of it, as when a run stops while it loads.
    serve(agent, Path(sys.argv[2]), sys.argv[3], loaded, KEEPS_FILES in known)
