import time
from pathlib import Path

from msgspec.structs import replace

from skerry.harness.machines import Machines
from skerry.harness.shares import Shares
from skerry.history import events
from skerry.hub.ports import Label
from skerry.world.facts import Admitted
from skerry.world.load import Load
from tests.harness.corner import loopback_hosts, stage_in


def test_a_moment_out_of_contact_passes_on_submissions_but_not_readings(tmp_path: Path) -> None:
    (tmp_path / "key").write_text("sixteen bytes or more")
    machines = Machines.among(loopback_hosts(2), 0, tmp_path / "key", None)
    stage = stage_in(tmp_path, "[[burst]]\nat_s = 0\ntasks = 40", machines)
    stage.panel.origin[0], load = time.monotonic(), Load(stage.cast)
    shares = Shares(stage, load, lambda _: None)

    def requests(present: list[int]) -> list[tuple[str, str]]:
        shares.deal(present)
        return sorted((one.verb, one.arrival.task) for one in shares.client.due(1e6) if one.arrival)

    own = {task for _, task in requests([0, 1])}
    unanswered, *answered = sorted({arrival.task for arrival in load.arrivals} - own)
    for task in answered:
        shares.learn(events.Ack(task))
    stage.panel.origin[0] = time.monotonic()  # the true clock never goes back, so this holds it
    assert requests([0]) == [("submit", unanswered)]
    stage.panel.origin[0] -= 60
    assert requests([0]) == [("read", task) for task in answered]
    assert own and answered


def test_a_machine_that_catches_up_does_not_take_the_loads_parcels_for_an_outsiders(tmp_path: Path) -> None:
    stage = stage_in(tmp_path, "[[burst]]\nat_s = 0\ntasks = 1")
    load, published = Load(stage.cast), []
    shares, (ours,) = Shares(stage, load, published.append), load.arrivals
    for barcode in (ours.barcode, "another"):
        task = replace(ours, barcode=barcode, nonce="0a1b2c3d").task
        shares.learn(Admitted(1.0, Label(task, ours.induct, ours.eject)))
    assert [event.task for event in published] == [task, task]
