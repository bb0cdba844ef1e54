"""The event log, and the replicator that copies them, between world servers in one process."""

from pathlib import Path

import pytest

from skerry.model.ports import Label
from skerry_testbed.cluster.event_log import Entry, EventLog, Heartbeat, pack
from skerry_testbed.cluster.log_replication import LogReplicator
from skerry_testbed.cluster.membership import ClusterMembership
from skerry_testbed.history import events
from skerry_testbed.machine.addresses import Machines
from skerry_testbed.machine.peer_transport import PeerTransport
from skerry_testbed.world.physical_events import FaultChange, GateOpened, Loaded, Trip
from tests.process.tiny_floor import eventually, loopback_hosts, run_context_in


def replicator_of(folder: Path, hosts: str, place: int, key: str = "sixteen bytes or more") -> LogReplicator:
    folder.mkdir()
    (folder / "key").write_text(key)
    run_context = run_context_in(folder, machines=Machines.among(hosts, place, folder / "key", None))
    run_context.shared_memory.run_id[0] = 7
    replicator = LogReplicator(run_context, lambda *_: None)
    replicator.open(EventLog(folder))
    return replicator


def hear_all(listener: LogReplicator, speaker: LogReplicator, count: int) -> list[Entry]:
    heard: list[Entry] = []

    def turn() -> bool:
        speaker.announce()
        for replicator in (listener, speaker) * 8:
            replicator.listen()
        heard.extend(listener.news())
        return len(heard) >= count

    eventually(turn)
    return heard


def test_a_newcomer_gets_a_dead_authors_words_from_a_third_machine_within_the_mtu(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sizes, send = [], PeerTransport.send

    def lossy(transport: PeerTransport, machine: int, payload: bytes) -> None:
        sizes.append(len(payload))
        if len(sizes) % 23:
            send(transport, machine, payload)

    monkeypatch.setattr(PeerTransport, "send", lossy)
    hosts, story = loopback_hosts(3), [events.Ack(f"task-{n}", t=n) for n in range(3000)]
    author, witness = (replicator_of(tmp_path / str(place), hosts, place) for place in (0, 1))
    for entry in story:
        author.write(entry)
    assert hear_all(witness, author, len(story)) == story
    assert hear_all(replicator_of(tmp_path / "2", hosts, 2), witness, len(story)) == story
    assert max(sizes) + 17 + 28 <= 1500  # the seal, and the headers of UDP and IP


def test_an_entry_goes_at_once_only_to_the_machines_that_cannot_wait_for_the_heartbeat(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sent: list[int] = []
    monkeypatch.setattr(PeerTransport, "send", lambda _, machine, payload: sent.append(machine))
    (tmp_path / "key").write_text("sixteen bytes or more")
    run_context = run_context_in(
        tmp_path, machines=Machines.among(loopback_hosts(6), 0, tmp_path / "key", None)
    )
    membership = ClusterMembership(run_context, lambda *_: None)
    membership.replicator.open(EventLog(tmp_path))
    floor, induct, eject = (
        run_context.fleet_setup.floor,
        run_context.fleet_setup.inducts[0],
        run_context.fleet_setup.ejects[0],
    )
    run_context.home[0], run_context.home[induct] = 5, 4

    def told(entry: Entry) -> list[int]:
        sent.clear()
        membership.publish(entry)
        membership.push_urgent()
        return sorted(sent)

    open_floor = next(cell for cell in run_context.fleet_setup.start_cells if floor.station_at(cell) is None)
    assert told(Trip(1.0, 0, open_floor)) == []
    assert told(Trip(1.0, 0, floor.cell_of(induct))) == [4]
    assert told(events.Ack("a", t=1.0)) == [1, 2]
    assert told(Loaded(1.0, Label("a", induct, eject), 0, "token")) == [1, 2, 4]
    assert told(GateOpened(1.0, "a", 0, induct, "token")) == [1, 2, 5]
    assert told(FaultChange(1.0, 0, "mute", (0,))) == [1, 2, 3, 4, 5]


def test_a_machine_with_another_key_is_not_heard(tmp_path: Path) -> None:
    hosts = loopback_hosts(3)
    us, friend = (replicator_of(tmp_path / str(place), hosts, place) for place in (0, 1))
    stranger = replicator_of(tmp_path / "2", hosts, 2, key="some other fleet's key")
    stranger.announce()
    friend.announce()
    us.listen()
    assert us.unheard() == [2]


@pytest.mark.parametrize("tail", [pack(Heartbeat(2.0))[:-3], bytes(4096)])
def test_a_tail_torn_by_a_loss_of_power_is_dropped(tmp_path: Path, tail: bytes) -> None:
    event_log = EventLog(tmp_path)
    event_log.extend(1, 0, pack(Heartbeat(1.0)) + tail)
    event_log.save()
    assert EventLog(tmp_path).streams == {1: pack(Heartbeat(1.0))}
