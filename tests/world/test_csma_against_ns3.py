"""Shared air against ns-3's 802.11a model, on the same frames and distances.

The model's one fitted number, 1.2, came with the scenario format and was fitted elsewhere, to the frames of
an earlier protocol. These frames are made up here, and nothing was adjusted to them. Links have no loss of
their own, so all that is lost is lost to the sharing of the air.
"""

import subprocess
from pathlib import Path
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from skerry_testbed.world.csma import SharedAir
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.radio_links import Links
from skerry_testbed.world.scenario import RadioSpec, read_scenario
from tests.world.shared_air import all_ended

pytestmark = pytest.mark.full

SCENARIOS = Path(__file__).parents[2] / "scenarios"
RADIO = RadioSpec(mac="csma", loss=0, edge_loss=0, fade_share=0)
AUDIBLE_M = 45.0  # ns-3 also gets the senders that are too far away for the model to count


@pytest.fixture(scope="module")
def replay(tmp_path_factory):
    program = tmp_path_factory.mktemp("ns3") / "replay"
    libraries = [f"-lns3-{name}" for name in ("core", "network", "mobility", "propagation", "wifi")]
    source = Path(__file__).parent / "ns3" / "replay.cc"
    subprocess.run(["c++", "-std=c++17", source, "-o", program, *libraries], check=True)
    return program


def mesh_of(scenario, radio):
    return Links(FleetSetup(replace(scenario, radio=radio), scenario.read_floor())).at(0.0)


def by_ns3(replay, wide_mesh, frames):
    """For each reception, by frame and receiver, its time."""
    pairs = zip(wide_mesh.a, wide_mesh.b, np.maximum(wide_mesh.metres, 1), strict=True)
    rows = [(wide_mesh.running.size, RADIO.range_m, wide_mesh.a.size), *pairs, *frames]
    text = "\n".join(" ".join(map(str, row)) for row in rows)
    printed = subprocess.run([replay], input=text, capture_output=True, text=True, check=True).stdout
    return {(frame, to): at_us for frame, to, at_us in np.array(printed.split(), int).reshape(-1, 3).tolist()}


def by_model(mesh, frames):
    air = SharedAir(RADIO, mesh.running.size, Random(1))
    air.tune(mesh)
    for number, (sender, at_us, size) in enumerate(frames):
        air.offer(sender, size, at_us, number)
    return {(frame, to): end_us for frame, end_us, hearers in all_ended(air) for to in hearers}


def loss_and_delay_us(receptions, mesh, frames):
    links = np.diff(mesh.by_sender[0])
    loss = 1 - len(receptions) / sum(links[sender] for sender, _, _ in frames)
    return loss, np.mean([at_us - frames[frame][1] for (frame, _), at_us in receptions.items()])


def scattered(mesh, rng, rate, sizes):
    """Every radio sends at random."""
    seconds = 6000 / rate / mesh.running.size
    return [
        (rng.randrange(mesh.running.size), int(1e6 * rng.uniform(0, seconds)), rng.choice(sizes))
        for _ in range(6000)
    ]


def floods(mesh, rng, sizes):
    """Every radio relays a frame 2 to 4 ms after the first of its neighbours did."""
    (starts, receivers, _), frames = mesh.by_sender, []
    while len(frames) < 6000:
        size, sent = rng.choice(sizes), set()
        due = {rng.randrange(mesh.running.size): 100 * len(frames)}
        while due:
            sent.add(sender := min(due, key=due.get))
            frames.append((sender, at_us := due.pop(sender), size))
            for to in set(receivers[starts[sender] : starts[sender + 1]].tolist()) - sent:
                due[to] = min(due.get(to, 1 << 60), at_us + rng.randint(2000, 4000))
    return frames


LOADS = {
    "quiet": lambda mesh, rng: scattered(mesh, rng, 10, (60, 150, 400)),
    "busy": lambda mesh, rng: scattered(mesh, rng, 60, (60, 400, 1200)),
    "saturated": lambda mesh, rng: scattered(mesh, rng, 200, (1200,)),
    "floods": lambda mesh, rng: floods(mesh, rng, (80, 300)),
}


@pytest.mark.parametrize(
    ("name", "load"), [*(("small.toml", load) for load in LOADS), ("other/shed.toml", "floods")]
)
def test_loss_and_delay_are_close_to_ns3s(replay, name, load):
    scenario = read_scenario(SCENARIOS / name, 7)
    mesh, wide_mesh = mesh_of(scenario, RADIO), mesh_of(scenario, replace(RADIO, range_m=AUDIBLE_M))
    frames = sorted(LOADS[load](mesh, Random(load)), key=lambda frame: frame[1])
    loss, delay_us = loss_and_delay_us(by_model(mesh, frames), mesh, frames)
    their_loss, their_delay_us = loss_and_delay_us(by_ns3(replay, wide_mesh, frames), mesh, frames)
    print(
        f"{name} {load}: {loss:.1%} and {delay_us:.0f} µs; ns-3 {their_loss:.1%} and {their_delay_us:.0f} µs"
    )
    assert loss == pytest.approx(their_loss, rel=0.25, abs=0.01)
    # ns-3, like the standard, skips the backoff on idle air, which saves it 68 µs on average.
    assert delay_us - 68 == pytest.approx(their_delay_us, rel=0.25)
