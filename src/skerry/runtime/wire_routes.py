"""Whether a client is reached over the same network as the other stations.

A station with no mirrors takes a client's request as a sign that its wire works. A request that has come by a
second network is no such sign, even if it was sent to the wire's own address, which Linux answers on any.
"""

import socket
from ipaddress import ip_address

_ANY_PORT = 9


def shares_the_wire(wire_host: str, client_host: str) -> bool:
    """By the kernel's route to the client. Nothing is sent. A wire on loopback has no cable to share."""
    if ip_address(wire_host).is_loopback:
        return True
    try:
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.connect((client_host, _ANY_PORT))
            return bool(probe.getsockname()[0] == wire_host)
    except OSError:
        return False
