import socket
from pathlib import Path

import pytest

from skerry_testbed.machine.child_process import Orphaned
from skerry_testbed.process.emulated_drivers import WorldClient
from skerry_testbed.world.hardware import Scan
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
