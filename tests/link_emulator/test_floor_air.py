"""The air of a floor machine, whose frames come late and whose batches are cut up by machine."""

from pathlib import Path

import pytest

from skerry_testbed.link_emulator.air import RADIO_BITS, Air, rings_for
from skerry_testbed.link_emulator.batch_sieve import BatchSieve
from skerry_testbed.machine.addresses import Machines
from skerry_testbed.world.radio_links import Links
from tests.process.tiny_floor import run_context_in

CLEAR = "loss = 0\nedge_loss = 0\nfade_share = 0"


def floor_air(folder: Path, tables: str):
    machines = Machines(0, tuple((f"127.0.0.{host}", 0) for host in (1, 2, 3)), "127.0.0.1", bytes(32))
    run_context, batches = run_context_in(folder, tables, machines), rings_for(1)
    air = Air(run_context, batches)
    air.tune(Links(run_context.fleet_setup).at(0.0))
    return air, batches


def deliveries(batch: bytes) -> list[tuple[bytes, int, int]]:
    """Each frame with its hearer and its slot."""
    numbers = memoryview(batch[: len(batch) // 8 * 8]).cast("q")
    found, at, frame_at = [], 1, 8 * numbers[0]
    while at < numbers[0]:
        size, hearers = numbers[at], numbers[at + 2 : at + 2 + numbers[at + 1]]
        found += [(batch[frame_at : frame_at + size], one & 0xFFFF, one >> RADIO_BITS) for one in hearers]
        at, frame_at = at + 2 + len(hearers), frame_at + size
    assert frame_at == len(batch)
    return found


def test_a_frame_that_comes_late_is_still_due_by_when_it_was_sent(tmp_path: Path) -> None:
    air, batches = floor_air(tmp_path, f'[radio]\nmac = "csma"\n{CLEAR}')
    air.carry(1.05)
    air.offer(0, b"late", 1.0)
    air.carry(1.06)
    slots = [slot for _, _, slot in deliveries(batches.take(0))]
    assert slots
    assert 1002 <= min(slots) <= max(slots) <= 1005


@pytest.mark.parametrize("mac", ["cap", "csma"])
def test_a_machine_gets_just_what_its_own_radios_hear(tmp_path: Path, mac: str) -> None:
    air, batches = floor_air(tmp_path, f'[chutes]\nholds = 5\n[radio]\nmac = "{mac}"\n{CLEAR}')
    for sender in range(3):
        air.offer(sender, b"x" * (1 + sender), 0.01 * sender)
    air.carry(1.0)
    batch = batches.take(0)
    for wanted in ({1}, {0, 2, 5}):
        sifted = BatchSieve([radio in wanted for radio in range(10)]).sift(batch)
        assert deliveries(sifted) == [one for one in deliveries(batch) if one[1] in wanted]
    assert BatchSieve([False] * 10).sift(batch) == b""
