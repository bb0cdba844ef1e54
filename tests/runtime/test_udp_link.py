"""The wire's socket, on loopback."""

import select
import socket

from skerry.runtime.drivers.udp_link import UdpLink, bind_udp


def test_a_datagram_that_comes_while_the_second_socket_is_open_is_heard_and_answered(monkeypatch):
    with bind_udp(("127.0.0.1", 0)) as own, bind_udp(("127.0.0.1", 0)) as peer:
        link, send = UdpLink(own, {1: peer.getsockname()}), socket.socket.sendto

        def with_a_full_buffer(sock, datagram, address):
            if sock is own:
                raise BlockingIOError
            send(peer, b"stored", own.getsockname())
            assert select.select([own, sock], [], [], 60)[0]
            return send(sock, datagram, address)

        with monkeypatch.context() as patch:
            patch.setattr(socket.socket, "sendto", with_a_full_buffer)
            link.send(1, b"row")
        heard = link.drain()
        assert heard == [b"stored"]
        heard[0].reply(b"thanks")
        assert [peer.recvfrom(99) for _ in range(2)] == [
            (b"row", own.getsockname()),
            (b"thanks", own.getsockname()),
        ]
