"""`python -m lockstep.worker SOCKET_FD FOLDER MODE [--no-preload]`. An agent starts it."""

import socket
import sys
from pathlib import Path

from lockstep.worker.server import NO_PRELOAD, serve

agent = socket.socket(fileno=int(sys.argv[1]))
serve(agent, Path(sys.argv[2]), sys.argv[3], preload=NO_PRELOAD not in sys.argv[4:])
