"""The world server's end of the nodes' connections. Its one descriptor is readable when any of them is."""

import os
import select
import socket
import struct
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress

import msgspec

from skerry.model.node_names import NodeId
from skerry_testbed.machine.system_calls import receive_message
from skerry_testbed.process.world_rpc import Call, Connect

LATER = object()

_CALLS_A_TURN = 16  # when a whole fleet asks for routes at once, the links must still be posted on time
_CREDENTIALS = struct.Struct("iII")

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Call).decode


class RpcServer:
    """`serve` answers a call, or returns None if the caller expects no answer, or else `LATER`."""

    def __init__(
        self, address: str, serve: Callable[[NodeId, Call], object], on_hello: Callable[[NodeId], None]
    ) -> None:
        self._serve = serve
        self._on_hello = on_hello
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        self._listener.bind(address)
        self._listener.listen(socket.SOMAXCONN)
        self._epoll = select.epoll()
        self._epoll.register(self._listener, select.EPOLLIN)
        self._socks: dict[int, socket.socket] = {}
        self._callers: dict[int, NodeId] = {}
        self._fds: defaultdict[NodeId, set[int]] = defaultdict(set)
        self._waiting: dict[NodeId, socket.socket] = {}
        self._listening: dict[NodeId, socket.socket] = {}
        self._unsent: dict[socket.socket, deque[bytes]] = {}
        self._unanswered: deque[socket.socket] = deque()

    def fileno(self) -> int:
        return self._epoll.fileno()

    @property
    def waiting(self) -> int:
        return len(self._waiting)

    def serve_ready(self) -> None:
        for fd, ready in self._epoll.poll(0, _CALLS_A_TURN):
            if fd == self._listener.fileno():
                self._accept()
            elif fd in self._socks:
                if ready & select.EPOLLOUT and self._socks[fd] in self._unsent:
                    self._send_the_rest(self._socks[fd])
                self._read(fd)

    def serve_remaining(self, node: NodeId) -> None:
        """Serves every call that a node has sent. If it has stopped, none can then come later."""
        for fd in list(self._fds[node]):
            while fd in self._socks and self._read(fd):
                pass

    def release(self, node: NodeId) -> bool:
        """Lets a node start that has said hello."""
        if node not in self._waiting:
            return False
        self._listening[node] = self._waiting.pop(node)
        self.tell(node, True)
        return True

    def tell(self, node: NodeId, message: object) -> None:
        if sock := self._listening.get(node):
            self._send(sock, _encode(message))

    def answer_oldest(self, answer: object) -> None:
        """Of the calls that were left for `LATER`. If the caller has ended, its successor gets nothing."""
        if (sock := self._unanswered.popleft()).fileno() >= 0:
            self._send(sock, _encode(answer))

    def _send(self, sock: socket.socket, message: bytes) -> None:
        """What a slow node has no room for is kept until it has. A message that can never fit is an error."""
        if self._unsent and sock in self._unsent:
            self._unsent[sock].append(message)
        elif not _takes(sock, message):
            self._unsent[sock] = deque([message])
            self._epoll.modify(sock, select.EPOLLIN | select.EPOLLOUT)

    def _send_the_rest(self, sock: socket.socket) -> None:
        unsent = self._unsent[sock]
        while unsent and _takes(sock, unsent[0]):
            unsent.popleft()
        if not unsent:
            del self._unsent[sock]
            self._epoll.modify(sock, select.EPOLLIN)

    def _accept(self) -> None:
        with suppress(BlockingIOError):
            while True:
                sock, _ = self._listener.accept()
                credentials = sock.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
                if _CREDENTIALS.unpack(credentials)[1] != os.geteuid():
                    sock.close()
                    continue
                sock.setblocking(False)
                self._socks[sock.fileno()] = sock
                self._epoll.register(sock, select.EPOLLIN)

    def _read(self, fd: int) -> bool:
        """One call. False if there was none."""
        sock = self._socks[fd]
        try:
            data = receive_message(fd, False)
        except ConnectionResetError:
            return True  # it died with messages unread; what it said before that is still there
        if data is None:
            return False
        if not data:
            self._hang_up(fd)
            return False
        call = _decode(data)
        if isinstance(call, Connect):
            self._callers[fd] = call.node
            self._fds[call.node].add(fd)
            if call.listens:
                self._waiting[call.node] = sock
                self._on_hello(call.node)
        elif (answer := self._serve(self._callers[fd], call)) is LATER:
            self._unanswered.append(sock)
        elif answer is not None:
            self._send(sock, _encode(answer))
        return True

    def _hang_up(self, fd: int) -> None:
        sock = self._socks.pop(fd)
        if (node := self._callers.pop(fd, None)) is not None:
            self._fds[node].discard(fd)
            for table in (self._waiting, self._listening):
                if table.get(node) is sock:
                    del table[node]
        self._unsent.pop(sock, None)
        sock.close()


def _takes(sock: socket.socket, message: bytes) -> bool:
    """False if the socket has no room just now."""
    try:
        sock.send(message)
    except BlockingIOError:
        return False
    except ConnectionError:
        pass  # the node has ended, which the next read shows
    return True
