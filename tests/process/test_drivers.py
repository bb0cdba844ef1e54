import socket
from pathlib import Path

import msgspec
import pytest

from skerry.transfer.hardware import Pose
from skerry_testbed.machine.child_process import Orphaned
from skerry_testbed.process.emulated_drivers import SensorReadings, WorldClient
from skerry_testbed.process.world_rpc import DockSend
from skerry_testbed.process.world_rpc_server import LATER, RpcServer
from skerry_testbed.world.hardware import (
    Answer,
    CloseGate,
    HasPassed,
    IsClear,
    IsWaiting,
    Pursue,
    Report,
    Scan,
)
from tests.process.tiny_floor import run_context_in


def test_a_world_server_that_leaves_with_a_call_unread_only_orphans_the_node(tmp_path: Path) -> None:
    run_context = run_context_in(tmp_path)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as world_server:
        world_server.bind(run_context.world_server_address)
        world_server.listen()
        world_client = WorldClient(run_context, 0, listens=True)
        world_server.accept()[0].close()
    for use in (
        world_client.listen,
        world_client.wait,
        lambda: world_client.tell(Scan()),
        lambda: WorldClient(run_context, 0, listens=True),
    ):
        with pytest.raises(Orphaned):
            use()


@pytest.mark.parametrize("cells", [300, 500, 30_000])
def test_a_report_of_a_long_route_on_a_large_floor_arrives_whole(tmp_path: Path, cells: int) -> None:
    run_context = run_context_in(tmp_path)
    report = Report(1, tuple(range(70_000, 70_000 + cells)), Pose(70_000, done=False))
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as world_server:
        world_server.bind(run_context.world_server_address)
        world_server.listen()
        world_client = WorldClient(run_context, 0, listens=True)
        with world_server.accept()[0] as connection:
            connection.send(msgspec.msgpack.encode(report))
            world_client.listen()
    assert world_client.reports == [report]


def test_a_call_with_a_long_route_arrives_whole(tmp_path: Path) -> None:
    run_context, served = run_context_in(tmp_path), []
    server = RpcServer(run_context.world_server_address, lambda _, call: served.append(call), print)
    call = Pursue(tuple(range(70_000, 100_000)))
    world_client = WorldClient(run_context, 0, listens=False)
    world_client.tell(call)
    for _ in range(3):
        server.serve_ready()
    assert served == [call]


def test_a_node_that_reads_late_gets_all_its_messages_in_order(tmp_path: Path) -> None:
    run_context = run_context_in(tmp_path)
    server = RpcServer(run_context.world_server_address, print, print)
    world_client, sent = WorldClient(run_context, 0, listens=True), [b"%1000d" % n for n in range(1000)]
    while not server.release(0):
        server.serve_ready()
    world_client.wait()
    for message in sent:
        server.tell(0, message)
    for _ in sent:
        world_client.listen()
        server.serve_ready()
    assert world_client.messages == sent


def test_a_station_asks_for_a_sensor_s_reading_again_only_once_a_parcel_has_moved() -> None:
    asked, changes = [], [0]
    sensors = SensorReadings(lambda call: asked.append(call) or Answer(bool(changes[0])), changes)
    calls = [HasPassed("P"), HasPassed("Q"), IsWaiting("P"), Scan(), IsClear(), CloseGate("P")]
    assert not any(sensors.ask(call).yes for call in 2 * calls)
    assert asked == [*calls, IsClear(), CloseGate("P")]
    changes[0] += 1
    assert all(sensors.ask(call).yes for call in calls)


def test_a_message_that_can_never_be_sent_is_an_error(tmp_path: Path) -> None:
    run_context = run_context_in(tmp_path)
    server = RpcServer(run_context.world_server_address, print, print)
    world_client = WorldClient(run_context, 0, listens=True)
    while not server.release(0):
        server.serve_ready()
    with pytest.raises(OSError, match="too long"):
        server.tell(0, bytes(64 << 20))
    with pytest.raises(OSError, match="too long"):
        world_client.tell(DockSend(1, bytes(64 << 20)))


def test_a_late_answer_goes_to_no_later_incarnation_of_its_caller(tmp_path: Path) -> None:
    run_context, served = run_context_in(tmp_path), []
    server = RpcServer(run_context.world_server_address, lambda _, call: served.append(call) or LATER, print)
    WorldClient(run_context, 0, listens=False).tell(IsClear())
    for _ in range(4):
        server.serve_ready()
    (successor := WorldClient(run_context, 0, listens=False)).tell(Scan())
    for _ in range(3):
        server.serve_ready()
    assert served == [IsClear(), Scan()]
    server.answer_oldest(Answer(yes=True))
    server.answer_oldest(Answer(labels=[]))
    assert successor.wait() == msgspec.msgpack.encode(Answer(labels=[]))
