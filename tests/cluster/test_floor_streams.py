"""The streams between the floor machine and another, over loopback."""

from pathlib import Path

from skerry_testbed.cluster.floor_streams import FloorConnection, FloorListener
from skerry_testbed.machine.addresses import Machines, Port
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from tests.process.tiny_floor import PATIENCE_S, eventually, loopback_hosts, run_context_in


class Site:
    def __init__(self, folder: Path) -> None:
        self._folder, self._hosts = folder, loopback_hosts(2).split(",")
        self.listener = FloorListener[bytes](self.machine(0), Port.GOSSIP, bytes)
        self.other = self.machine(1)

    def machine(self, place: int) -> RunContext:
        machines = Machines(place, tuple((host, 7400) for host in self._hosts), self._hosts[place], bytes(32))
        return run_context_in(self._folder, '[radio]\nmac = "csma"', machines)

    def connect(self, first: bytes) -> FloorConnection[bytes]:
        connection = FloorConnection[bytes](self.other, Port.GOSSIP, bytes)
        connection.queue(first)
        connection.flush()
        return connection

    def heard(self) -> list[bytes]:
        return eventually(lambda: list(self.listener.drain()))


def test_more_than_the_sockets_hold_arrives_whole_and_in_order(tmp_path: Path) -> None:
    site, sent, got = Site(tmp_path), [b"%100000d" % n for n in range(300)], []
    connection = site.connect(b"hello")
    assert site.heard() == [b"hello"]
    for message in sent:
        site.listener.queue(1, message)
        site.listener.flush()
    while len(got) < len(sent):
        site.listener.flush()
        assert await_data(connection.fileno(), PATIENCE_S)
        got += connection.drain()
    assert got == sent


def test_a_machines_new_stream_replaces_its_last_but_one_of_another_run_does_not(tmp_path: Path) -> None:
    site = Site(tmp_path)
    old = site.connect(b"old")
    assert site.heard() == [b"old"]
    new = site.connect(b"new")
    assert site.heard() == [b"new"]
    site.other.shared_memory.run_id[0] = 7
    stranger = site.connect(b"of another run")
    site.other.shared_memory.run_id[0] = 0
    while not await_data(stranger.fileno(), 0.01):  # until it is hung up on
        assert not list(site.listener.drain())
    site.listener.queue(1, b"for the new one")
    site.listener.flush()
    assert eventually(new.drain) == [b"for the new one"]
    assert (old.drain(), stranger.drain()) == ([], [])
