import socket
from pathlib import Path

import pytest

from skerry.harness import calls
from skerry.harness.children import Orphaned
from skerry.harness.drivers import Tether
from tests.harness.corner import stage_in


def test_a_keeper_that_leaves_with_a_call_unread_only_orphans_the_node(tmp_path: Path) -> None:
    stage = stage_in(tmp_path)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as keeper:
        keeper.bind(stage.keeper_address)
        keeper.listen()
        tether = Tether(stage, 0, listens=True)
        keeper.accept()[0].close()
    for use in (
        tether.listen,
        tether.wait,
        lambda: tether.tell(calls.Scan()),
        lambda: Tether(stage, 0, listens=True),
    ):
        with pytest.raises(Orphaned):
            use()
