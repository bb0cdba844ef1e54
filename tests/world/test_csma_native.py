"""The C event loop must give exactly what the Python one gives, so that one seed still gives one history."""

import shutil
from pathlib import Path
from random import Random

import pytest
from msgspec.structs import replace

from skerry_testbed.world import csma_native
from skerry_testbed.world.csma import SharedAir
from skerry_testbed.world.csma_native import NativeSharedAir, compiled, shared_air
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.radio_links import Links
from skerry_testbed.world.scenario import RadioSpec, read_scenario

SMALL = Path(__file__).parents[2] / "scenarios" / "small.toml"


@pytest.mark.skipif(not shutil.which("cc"), reason="no compiler, and so no second implementation")
@pytest.mark.parametrize(("frames_a_ms", "kbit_s"), [(1, 6000), (12, 6000), (8, 300), (40, 54_000)])
def test_both_implementations_give_the_same_to_the_last_bit(frames_a_ms, kbit_s):
    spec, scenario = RadioSpec(mac="csma", kbit_s=kbit_s, fade_s=0.2, range_m=25), read_scenario(SMALL)
    fleet_setup, rng = FleetSetup(replace(scenario, radio=spec), scenario.read_floor()), Random(frames_a_ms)
    links, radios = Links(fleet_setup), len(fleet_setup.radios)
    both = SharedAir(spec, radios, Random(1)), NativeSharedAir(compiled(), spec, radios, Random(1))
    heard = lost = dropped = 0
    for ms in range(2000):
        if ms % 100 == 60:
            kind = ("deaf", "mute", "crash")[ms % 3]
            links.apply(FaultChange(ms / 1000, ms, kind, (fleet_setup.robots[ms // 100],)))
        if ms % 50 == 10:
            for air in both:
                air.tune(links.at(ms / 1000))
        for _ in range(frames_a_ms * (ms < 1000)):
            at_us = 1000 * ms + rng.choice((0, rng.randrange(-500, 1500)))
            offer = rng.randrange(radios), rng.choice((0, 100, 1200)), at_us, rng.random()
            for air in both:
                air.offer(*offer)
        python, native = (
            (
                [(frame, end_us, [*hearers.items()]) for frame, end_us, hearers in air.advance(1000 * ms)],
                air.take_losses(),
                air.idle,
            )
            for air in both
        )
        assert native == python
        heard += sum(len(hearers) for _, _, hearers in python[0])
        lost, dropped = lost + python[1][0], dropped + python[1][1]
    assert heard and lost and both[1].idle
    assert dropped or kbit_s > 300


def test_without_a_compiler_python_does_the_work(monkeypatch):
    monkeypatch.setenv("PATH", "")
    monkeypatch.setattr(csma_native, "compiled", compiled.__wrapped__)
    assert type(shared_air(RadioSpec(), 640, Random())) is SharedAir
