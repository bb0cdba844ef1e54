"""Who serves a new plan to whom, on a site of six induct stations and thirty eject stations."""

from collections import Counter

import pytest

from skerry.model.errors import MustStop
from skerry.model.floor import map_text
from skerry.model.node_names import Kind, id_of, kind_of
from skerry.runtime.config_files import read_keys
from skerry.site_plan import NodeKeyring, transfer
from tests.admin.test_commands import Site, wire_up


class LargeSite(Site):
    """It counts the pieces that the command sends, and steps the stations whenever the command waits."""

    def __init__(self, path):
        (floor := path / "floor.map").write_text(map_text(["E" * 6 + "S" * 30, "." * 36]))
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


@pytest.mark.parametrize("idle", [[], ["induct-0", "induct-1", "induct-2"]])
def test_the_command_gives_each_induct_station_only_the_seal_and_the_eject_stations_nothing(site, idle):
    site.idle = set(map(id_of, idle))
    status, said = site.revoke()
    assert (status, "36 of 36 stations run it" in said, site.versions()) == (0, True, {2})
    assert site.served() == [6, 0]


def test_it_serves_the_eject_stations_itself_if_nobody_else_does(site):
    site.idle = set(site.stations)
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
