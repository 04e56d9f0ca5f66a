import socket
import subprocess
import sys

from tests.cluster.rig import free_ports


def test_ports_stay_with_their_test_while_no_server_listens():
    first = free_ports(25)
    asks = f"from tests.cluster.rig import reserve_ports; print(reserve_ports({first + 24}, 1))"
    assert subprocess.check_output([sys.executable, "-c", asks], text=True) == "False\n"
    with socket.socket() as server:
        server.bind(("127.0.0.1", first + 24))
