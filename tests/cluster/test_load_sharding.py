import time
from pathlib import Path

from msgspec.structs import replace

from skerry.model.ports import Label
from skerry_testbed.cluster.load_sharding import LoadShards
from skerry_testbed.history import events
from skerry_testbed.machine.addresses import Machines
from skerry_testbed.world.load import Load
from skerry_testbed.world.physical_events import Admitted
from tests.process.tiny_floor import loopback_hosts, run_context_in


def test_a_moment_out_of_contact_passes_on_submissions_but_not_readings(tmp_path: Path) -> None:
    (tmp_path / "key").write_text("sixteen bytes or more")
    machines = Machines.among(loopback_hosts(2), 0, tmp_path / "key", None)
    run_context = run_context_in(tmp_path, "[[burst]]\nat_s = 0\ntasks = 40", machines)
    run_context.shared_memory.origin[0], load = time.monotonic(), Load(run_context.fleet_setup)
    shares = LoadShards(run_context, load, lambda _: None)

    def requests(present: list[int]) -> list[tuple[str, str]]:
        shares.deal(present)
        return sorted((one.verb, one.arrival.task) for one in shares.client.due(1e6) if one.arrival)

    own = {task for _, task in requests([0, 1])}
    unanswered, *answered = sorted({arrival.task for arrival in load.arrivals} - own)
    for task in answered:
        shares.learn(events.Ack(task))
    run_context.shared_memory.origin[0] = time.monotonic()  # the true clock never goes back, so this holds it
    assert requests([0]) == [("submit", unanswered)]
    run_context.shared_memory.origin[0] -= 60
    assert requests([0]) == [("read", task) for task in answered]
    assert own and answered


def test_a_machine_that_catches_up_does_not_take_the_loads_parcels_for_an_outsiders(tmp_path: Path) -> None:
    run_context = run_context_in(tmp_path, "[[burst]]\nat_s = 0\ntasks = 1")
    load, published = Load(run_context.fleet_setup), []
    shares, (ours,) = LoadShards(run_context, load, published.append), load.arrivals
    for barcode in (ours.barcode, "another"):
        task = replace(ours, barcode=barcode, nonce="0a1b2c3d").task
        shares.learn(Admitted(1.0, Label(task, ours.induct, ours.eject)))
    assert [event.task for event in published] == [task, task]
