"""`python -m lockstep.worker SOCKET_FD ARENA_FD BOARDS_FD BOARDS_ADDRESS FOLDER MODE`.

An agent starts it.
"""

import socket
import sys
from pathlib import Path

from lockstep.board import Space
from lockstep.worker.server import serve

agent_fd, arena_fd, boards_fd, boards_address = map(int, sys.argv[1:5])
boards = Space(boards_fd, boards_address)  # Before the program's imports can take the address.
serve(socket.socket(fileno=agent_fd), arena_fd, Path(sys.argv[5]), sys.argv[6])
