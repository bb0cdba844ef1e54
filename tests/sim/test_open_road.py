"""A solid robot on open road puts most of its vehicle's reports aside. Each story also runs with none put
aside, and the vehicle must drive just the same."""

import pytest

from skerry.robot.traffic import TrafficNavigator
from tests.sim.sim_site import SimSite
from tests.sim.test_solid_robots import BODY
from tests.world.floors import fleet_setup_of

WIDTH = 110
ROWS = ["." * WIDTH, "..E" + "." * (WIDTH - 3), *["." * WIDTH] * 5, "." * (WIDTH - 3) + "S..", "." * WIDTH]


def delivery(monkeypatch, *, puts_aside, dead_at=None):
    """The cells on which the carrier was in each second, and how often it was steered."""
    steered, steer = [], TrafficNavigator.steer
    with monkeypatch.context() as patch:
        patch.setattr(TrafficNavigator, "steer", lambda *given: steered.append(1) or steer(*given))
        if not puts_aside:
            patch.setattr(TrafficNavigator, "drives_on", lambda *_: False)
        site = SimSite(fleet_setup_of(ROWS, f"{BODY}[traffic]\n", [(5, 3), dead_at or (50, 8)]))
        site.crash(1)
        site.save("p")
        assert site.run(60, site.physics.carriers)
        steered.clear()
        cells = []
        while site.physics.carriers() and len(cells) < 200:
            site.run(1)
            cells.append(site.physics.state(0, site.now).cell)
    assert not site.physics.carriers()
    return cells, len(steered)


def test_it_is_steered_half_as_often_and_drives_just_the_same(monkeypatch):
    cells, steered = delivery(monkeypatch, puts_aside=True)
    usual_cells, usually_steered = delivery(monkeypatch, puts_aside=False)
    assert cells == usual_cells and steered < 0.6 * usually_steered


@pytest.mark.parametrize("second", [30, 31, 32, 33])
def test_it_gets_round_a_dead_robot_as_soon_whenever_it_was_last_steered(monkeypatch, second):
    y, x = divmod(delivery(monkeypatch, puts_aside=True)[0][second], WIDTH)
    cells, _ = delivery(monkeypatch, puts_aside=True, dead_at=(x, y))
    assert cells == delivery(monkeypatch, puts_aside=False, dead_at=(x, y))[0]
    assert y * WIDTH + x not in cells
