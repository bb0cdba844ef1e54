import socket
from contextlib import suppress
from pathlib import Path

import msgspec
import pytest

from skerry.transfer.hardware import Pose
from skerry_testbed.machine.child_process import Orphaned
from skerry_testbed.process.emulated_drivers import WorldClient
from skerry_testbed.world.hardware import Report, Scan
from tests.known_issues import expect, known_issue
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


@pytest.mark.parametrize(
    "cells", [300, pytest.param(500, marks=known_issue(2041, "a message is cut off after 2,048 bytes"))]
)
def test_a_report_of_a_long_route_on_a_large_floor_arrives_whole(tmp_path: Path, cells: int) -> None:
    run_context = run_context_in(tmp_path)
    report = Report(1, tuple(range(70_000, 70_000 + cells)), Pose(70_000, done=False))
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as world_server:
        world_server.bind(run_context.world_server_address)
        world_server.listen()
        world_client = WorldClient(run_context, 0, listens=True)
        with world_server.accept()[0] as connection, suppress(msgspec.DecodeError):
            connection.send(msgspec.msgpack.encode(report))
            world_client.listen()
    expect(world_client.reports == [report], "the report can't be decoded")
