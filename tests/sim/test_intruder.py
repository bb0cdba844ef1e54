"""Somebody without the key records all three links of a working fleet, and sends it back, mangled or not."""

from functools import partial
from pathlib import Path
from random import Random

import pytest

from skerry.auction import STRATEGY
from skerry.site_plan.transfer import MARK
from skerry_testbed.checker import judge
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.network import Network
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import read_scenario

SMALL = Path(__file__).parents[2] / "scenarios" / "small.toml"
ATTACK_S = 100


def mutated(message: bytes, other: bytes, rng: Random) -> bytes:
    at = rng.randrange(len(message))
    mutant = rng.choice(
        (
            message[:at] + bytes([message[at] ^ 1 << rng.randrange(8)]) + message[at + 1 :],
            message[:at],
            message[:at] + rng.randbytes(rng.randint(1, 8)) + message[at:],
            message[:at] + other[at:],
            message + rng.randbytes(1500),
            rng.randbytes(len(message)),
        )
    )
    return mutant + b"!" if mutant in (message, other) else mutant


def deliver(link: str, message: bytes, node, now: float) -> None:
    if link == "radio":
        node.step(now, [message])
    else:
        getattr(node, f"on_{link}")(message, now)


@pytest.mark.parametrize("mutants", [20_000, pytest.param(1_000_000, marks=pytest.mark.full)])
def test_mutants_and_replays_are_counted_and_change_nothing(
    mutants: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    taped: dict[str, list[tuple[int | None, bytes]]] = {"radio": [], "dock": [], "wire": []}

    def tap(link: str, method: str) -> None:
        real = getattr(Network, method)

        def tapped(self: Network, sender: int, *rest) -> None:
            taped[link].append((None, rest[0]) if link == "radio" else rest)
            real(self, sender, *rest)

        monkeypatch.setattr(Network, method, tapped)

    for link, method in (("radio", "broadcast"), ("dock", "dock"), ("wire", "wire")):
        tap(link, method)
    scenario = read_scenario(SMALL, None)
    fleet_setup = FleetSetup(scenario, scenario.read_floor())
    simulation, rng = Simulation(fleet_setup, STRATEGY, MemoryWriter), Random(1)
    sent = 0

    def attack(second: int) -> None:
        nonlocal sent
        while sent < mutants * min(second, ATTACK_S) // ATTACK_S:
            link = rng.choice([link for link, tape in taped.items() if tape])
            to, message = rng.choice(taped[link])
            host = simulation.hosts[rng.choice(fleet_setup.radios) if to is None else to]
            if host.node and not host.paused:
                mutant = mutated(message, rng.choice(taped[link])[1], rng)
                host.call(partial(deliver, link, mutant))
                # A frame about plans has no tag that could fail. Those come on top of the counted ones.
                sent += not (link == "radio" and mutant.startswith(MARK))
                if link == "radio" or sent % 10 == 0:  # dock and wire answer a replay, which fills the tape
                    host.call(partial(deliver, link, message))

    # The last parcel may be delivered before the last mutant is sent.
    simulation.run(each_second=attack, linger_s=ATTACK_S - int(scenario.duration_s))
    history = simulation.writer.history()
    assert judge(history).violations == []
    assert len(history.of(events.Drop)) == len(history.of(events.Ack)) > 10
    assert all(drop.at is not None for drop in history.of(events.Drop))
    counted = {name: count for name, count in history.counters.items() if name.startswith(tuple(taped))}
    dropped = sum(
        count for name, count in counted.items() if name.endswith(("forged", "oversized", "truncated"))
    )
    assert sent == mutants == dropped, counted
    assert counted["radio_stale"] and counted["radio_replayed"]
