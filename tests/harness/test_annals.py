"""The annals, and the gossip that copies them, between keepers in one process."""

from pathlib import Path

import pytest

from skerry.harness.annals import Annals, Entry, Pulse, pack
from skerry.harness.company import Company
from skerry.harness.gossip import Gossip
from skerry.harness.machines import Machines
from skerry.harness.trunk import Trunk
from skerry.history import events
from skerry.hub.ports import Label
from skerry.world.facts import Handover, Hit, Trip
from tests.harness.corner import eventually, loopback_hosts, stage_in


def gossip_of(folder: Path, hosts: str, place: int, key: str = "sixteen bytes or more") -> Gossip:
    folder.mkdir()
    (folder / "key").write_text(key)
    stage = stage_in(folder, machines=Machines.among(hosts, place, folder / "key", None))
    stage.panel.run_id[0] = 7
    gossip = Gossip(stage, lambda *_: None)
    gossip.open(Annals(folder))
    return gossip


def hear_all(listener: Gossip, speaker: Gossip, count: int) -> list[Entry]:
    heard: list[Entry] = []

    def turn() -> bool:
        speaker.hail()
        for gossip in (listener, speaker) * 8:
            gossip.listen()
        heard.extend(listener.news())
        return len(heard) >= count

    eventually(turn)
    return heard


def test_a_newcomer_gets_a_dead_authors_words_from_a_third_machine_within_the_mtu(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sizes, send = [], Trunk.send

    def lossy(trunk: Trunk, machine: int, payload: bytes) -> None:
        sizes.append(len(payload))
        if len(sizes) % 23:
            send(trunk, machine, payload)

    monkeypatch.setattr(Trunk, "send", lossy)
    hosts, story = loopback_hosts(3), [events.Ack(f"task-{n}", t=n) for n in range(3000)]
    author, witness = (gossip_of(tmp_path / str(place), hosts, place) for place in (0, 1))
    for entry in story:
        author.write(entry)
    assert hear_all(witness, author, len(story)) == story
    assert hear_all(gossip_of(tmp_path / "2", hosts, 2), witness, len(story)) == story
    assert max(sizes) + 17 + 28 <= 1500  # the seal, and the headers of UDP and IP


def test_an_entry_goes_at_once_only_to_the_machines_that_cannot_wait_for_the_pulse(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sent: list[int] = []
    monkeypatch.setattr(Trunk, "send", lambda _, machine, payload: sent.append(machine))
    (tmp_path / "key").write_text("sixteen bytes or more")
    stage = stage_in(tmp_path, machines=Machines.among(loopback_hosts(6), 0, tmp_path / "key", None))
    company = Company(stage, lambda *_: None)
    company.open(Annals(tmp_path))
    floor, induct, eject = stage.cast.floor, stage.cast.inducts[0], stage.cast.ejects[0]
    stage.home[0], stage.home[induct] = 5, 4

    def told(entry: Entry) -> list[int]:
        sent.clear()
        company.publish(entry)
        company.push_urgent()
        return sorted(sent)

    open_floor = next(cell for cell in stage.cast.start_cells if floor.station_at(cell) is None)
    assert told(Trip(1.0, 0, open_floor)) == []
    assert told(Trip(1.0, 0, floor.cell_of(induct))) == [4]
    assert told(events.Ack("a", t=1.0)) == [1, 2]
    assert told(Handover(1.0, Label("a", induct, eject), 0, "token")) == [1, 2, 5]
    assert told(Hit(1.0, 0, "mute", (0,))) == [1, 2, 3, 4, 5]


def test_a_machine_with_another_key_is_not_heard(tmp_path: Path) -> None:
    hosts = loopback_hosts(3)
    us, friend = (gossip_of(tmp_path / str(place), hosts, place) for place in (0, 1))
    stranger = gossip_of(tmp_path / "2", hosts, 2, key="some other fleet's key")
    stranger.hail()
    friend.hail()
    us.listen()
    assert us.unheard() == [2]


@pytest.mark.parametrize("tail", [pack(Pulse(2.0))[:-3], bytes(4096)])
def test_a_tail_torn_by_a_loss_of_power_is_dropped(tmp_path: Path, tail: bytes) -> None:
    annals = Annals(tmp_path)
    annals.extend(1, 0, pack(Pulse(1.0)) + tail)
    annals.save()
    assert Annals(tmp_path).streams == {1: pack(Pulse(1.0))}
