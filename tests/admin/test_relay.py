"""Who serves a new plan to whom, on a site of sixteen induct stations and thirty eject stations."""

import tomllib
from collections import Counter
from random import Random

import pytest
from msgspec.structs import replace

from skerry.admin.site_edits import forget_robots
from skerry.admin.site_folder import SiteFolder
from skerry.floors.floor import map_text
from skerry.model.errors import MustStop
from skerry.model.node_names import Kind, id_of, kind_of
from skerry.runtime.config_files import read_keys
from skerry.site_plan import NodeKeyring, transfer
from skerry.site_plan.signed_plan import digest_of
from tests.admin.test_commands import Site, wire_up


class LargeSite(Site):
    """It counts the pieces that the command sends, and steps the stations whenever the command waits."""

    def __init__(self, path):
        (floor := path / "floor.map").write_text(map_text(["E" * 16 + "S" * 30, "." * 46]))
        super().__init__(path / "site", floor, 0, 0)
        self.pieces, self.idle = Counter(), set()

    def sendto(self, data, address):
        if isinstance(piece := transfer.decode(transfer.decode(data).request), transfer.Piece):
            (node,) = (node for node, one in self.members.items() if one.wire.endswith(f":{address[1]}"))
            self.pieces[piece.digest, kind_of(node)] += 1
        super().sendto(data, address)

    def recvfrom(self, size):
        for node in () if self.inbox else self.stations.keys() - self.idle:
            self.stations[node].exchange.step(self.now, [])
        return super().recvfrom(size)

    def served(self):
        return [self.pieces[self.folder.plan().digest, kind] for kind in (Kind.INDUCT, Kind.EJECT)]


@pytest.fixture
def site(tmp_path, monkeypatch):
    return wire_up(LargeSite(tmp_path), monkeypatch)


@pytest.mark.parametrize("idle", [[], [f"induct-{number}" for number in range(5)]])
def test_the_command_gives_each_induct_station_only_the_seal_and_the_eject_stations_nothing(site, idle):
    site.idle = set(map(id_of, idle))
    status, said = site.revoke()
    assert (status, "46 of 46 stations run it" in said, site.versions()) == (0, True, {2})
    assert site.served() == [16, 0]


def test_most_voters_get_the_ballot_from_the_first_few(site):
    site.revoke()
    ballot = site.stations[id_of("induct-15")].acceptor._disk.ballots[1]
    count = transfer.cut(ballot, transfer.FetchPiece(digest_of(ballot), 0)).count
    assert site.pieces[digest_of(ballot), Kind.INDUCT] == 4 * count


def test_it_serves_every_station_itself_if_they_do_not_reach_each_other(site):
    for station in site.stations.values():
        station.send = lambda *_: None
    assert (site.revoke()[0], site.versions()) == (0, {2})
    assert site.served()[1] > 30


def test_a_revoked_robot_that_gets_hold_of_the_plan_has_no_key_under_it(site):
    old = site.folder.plan().plan
    site.revoke()
    new = site.stations[id_of("eject-29")].signed.plan
    revoked, other = (read_keys(site.folder.path / f"robot-{number}.key") for number in (1, 0))
    assert NodeKeyring(0, other, new).radio_key() != NodeKeyring(1, revoked, old).radio_key()
    assert not new.nodes[1].radio_key
    with pytest.raises(MustStop):
        NodeKeyring(1, revoked, new)


def test_a_plan_that_was_voted_for_is_not_run_under_a_false_seal(site, monkeypatch):
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange.spread", lambda *_: [])
    site.revoke()
    signed, station = site.folder.plan(), site.stations[id_of("induct-0")]
    piece = transfer.piece_of(signed, transfer.FetchPiece(signed.digest, 0))
    false = transfer.Piece(piece.digest, 0, piece.count, piece.data[:-64] + bytes(64))
    station.hear(transfer.encode(false), print)
    assert station.signed.version == 1
    station.hear(transfer.encode(piece), print)
    assert station.signed.version == 2


def test_an_eject_station_asks_for_many_pieces_at_once_and_again_for_one_that_was_lost(site):
    old, station = site.folder.plan(), site.stations[id_of("eject-0")]
    padded = replace(site.folder.next_plan([old]), revoked=(Random(0).randbytes(50_000),))
    signed, asked = site.folder.sign(padded, None), []

    def round_trips(lost):
        station.hear(
            transfer.encode(transfer.stamp_of(signed, id_of("induct-0"), is_reply=True)), asked.append
        )
        sizes = []
        while asked:
            requests, asked[:] = list(map(transfer.decode, asked)), []
            sizes.append(len(requests))
            for request in (one for one in requests if one.index != lost):
                station.hear(transfer.encode(transfer.piece_of(signed, request)), asked.append)
        return sizes

    sizes = round_trips(lost=20)
    assert sizes[:4] == [1, 16, 16, 15] and len(sizes) == 5 and station.signed.version == 1
    assert round_trips(lost=None) == [1, 1] and station.signed.version == 2


@pytest.mark.parametrize(
    "text",
    [
        '# robot-1\n[nodes.robot-1]\ndock = "a"\n[nodes.robot-10] # kept\ndock = "b"\n[radio]\nmtu = 1\n',
        '[nodes.robot-10] # kept\r\ndock = "b"\r\n[nodes."robot-1"]\r\ndock = "a"\r\n[radio]\r\nmtu = 1\r\n',
        '[nodes]\nrobot-1 = {dock = "a"}\nrobot-10 = {dock = "b"} # kept\n[radio]\nmtu = 1\n',
    ],
)
def test_a_revocation_takes_only_that_robot_out_of_the_file_however_it_is_written(tmp_path, text):
    (tmp_path / "site.toml").write_bytes(text.encode())
    assert forget_robots(SiteFolder(tmp_path), ["robot-1"])
    left = (tmp_path / "site.toml").read_text()
    assert (
        tomllib.loads(left) == {"nodes": {"robot-10": {"dock": "b"}}, "radio": {"mtu": 1}} and "kept" in left
    )
