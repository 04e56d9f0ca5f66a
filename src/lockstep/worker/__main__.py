"""`python -m lockstep.worker SOCKET_FD FOLDER MODE`. An agent starts it."""

import socket
import sys
from pathlib import Path

from lockstep.worker.server import serve

serve(socket.socket(fileno=int(sys.argv[1])), Path(sys.argv[2]), sys.argv[3])
