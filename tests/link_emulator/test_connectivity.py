"""The processes that work out the links, on the ticks that a world server has sent them."""

import socket

import pytest

from skerry_testbed.history import events, read_history
from skerry_testbed.link_emulator.connectivity import ConnectivityMonitor, link_processes
from skerry_testbed.machine.addresses import Machines
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_links import Links
from tests.process.tiny_floor import run_context_in

STEADY = "[radio]\nfade_share = 0"


def three_ticks(run_context, monkeypatch, ranks=(0, 0, 0)):
    """Robot 0 is mute from the second on, and robot 1 from the third. The processes are late for all."""
    run_context.shared_memory.origin[0], physics = 0.0, Physics(run_context.fleet_setup, print)
    links, processes = Links(run_context.fleet_setup), link_processes(run_context)
    ours, theirs = zip(*(socket.socketpair() for _ in processes), strict=True)
    monitor = ConnectivityMonitor(run_context, links, physics, "floor", ours)
    with monkeypatch.context() as patch:
        patch.setattr(Links, "mesh", lambda *_: pytest.fail("the world server has worked out links"))
        for tick, rank in enumerate(ranks):
            monitor.tick(tick / 10, rank)
            links.apply(FaultChange(tick / 10, tick, "mute", (tick,)))
    for sock in ours:
        sock.close()
    for body, sock in zip(processes.values(), theirs, strict=True):
        body(sock)
    recorded = [
        event for event in read_history(run_context.folder).events if isinstance(event, events.Groups)
    ]
    return [len(set(groups.arrays()[1].tolist())) for groups in recorded]


def test_a_lone_machine_posts_the_latest_links_and_records_just_their_groups(tmp_path, monkeypatch):
    run_context = run_context_in(tmp_path, STEADY)
    assert three_ticks(run_context, monkeypatch) == [3]
    mesh = run_context.shared_memory.links.news()
    assert {*mesh.a.tolist(), *mesh.b.tolist()} == set(range(2, 10))
    assert run_context.shared_memory.groups[0] == 3


@pytest.mark.parametrize(("ranks", "groups"), [((0, 0, 0), [1, 2, 3]), ((0, 2, 3), [1, 2, 0])])
def test_a_witness_records_every_tick_for_as_long_as_it_is_one(tmp_path, monkeypatch, ranks, groups):
    machines = Machines(0, (("127.0.0.1", 0), ("127.0.0.2", 0)), "127.0.0.1", bytes(32))
    run_context = run_context_in(tmp_path, STEADY, machines)
    assert three_ticks(run_context, monkeypatch, ranks) == groups
    assert run_context.shared_memory.groups[0] == groups[-1]
    assert set(run_context.shared_memory.audience) == {0, 1 << 1}
