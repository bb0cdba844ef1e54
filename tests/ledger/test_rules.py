"""The parts that need no station: the quorums' arithmetic, placement, and the transfer of rows."""

from collections import Counter
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import replace

from skerry.ledger import state_transfer
from skerry.ledger.keepers import KEEPERS
from skerry.ledger.placement import REPLICAS, Placement, shortfall
from skerry.ledger.quorum import commit_size, disks_borne, read_size, recovery_size
from skerry.ledger.state_transfer import Snapshot, Transfer
from skerry.ledger.storage import Metadata
from skerry.model.ledger_rows import KeeperNames, LedgerHeader, Row
from skerry.model.node_names import Kind
from skerry.model.task_routes import Terms
from skerry.net import authenticated_channel
from skerry.net.authenticated_channel import BODY_BYTES
from skerry.net.round_trips import RoundTrips
from skerry.net.wire.replication import BALLOTS_A_VOLUME, Ballot, DiskVersion, Purpose, Replicate
from skerry_testbed.checker.evidence.quorums import DISKS_BORNE, TO_COMMIT, TO_RECOVER
from tests.induct.fake_site import HOME, FakeSite


def hosts_of(letters: str) -> dict[int, str]:
    return dict(enumerate(letters, Kind.INDUCT))


@pytest.mark.parametrize("replicas", range(1, 7))
def test_quorums_overlap_and_the_checker_knows_the_same_ones(replicas: int) -> None:
    commit, recovery = commit_size(replicas), recovery_size(replicas)
    assert 2 * commit > replicas and commit + read_size(replicas) > replicas
    assert replicas < 3 or commit + recovery - replicas > 2
    assert replicas < 5 or max(commit, recovery) < replicas
    assert (commit, recovery) == (TO_COMMIT[replicas], TO_RECOVER[replicas])
    assert disks_borne(replicas) == DISKS_BORNE[replicas]


@given(st.text("abcdefg", min_size=1, max_size=30))
def test_no_host_has_two_replicas_of_a_ledger_if_there_are_three_hosts(letters: str) -> None:
    placement = Placement(hosts := hosts_of(letters))
    for owner in hosts:
        replicas = placement.planned(owner)
        assert replicas[0] == owner and len(set(replicas)) == len(replicas) == placement.size()
        assert len(set(letters)) < 3 or len({hosts[node] for node in replicas}) == len(replicas)


@pytest.mark.parametrize("letters", ["a" * 40, "".join(sorted("abcdef" * 7))[2:], "abcde" * 8])
def test_no_station_holds_over_twice_its_share(letters: str) -> None:
    placement = Placement(hosts := hosts_of(letters))
    assert (
        max(Counter(node for owner in hosts for node in placement.planned(owner)).values())
        <= 2 * placement.size()
    )


def test_a_small_site_is_told_what_it_gives_up() -> None:
    assert shortfall(hosts_of("abcde")) == shortfall(hosts_of("aabbccddee")) == ""
    assert "no mirror" in shortfall(hosts_of("a"))
    assert "after a power cut" in shortfall(hosts_of("aabbccdd"))
    assert "6 replicas of a ledger share a host" in shortfall(hosts_of("aaaaaa"))


def test_whoever_keeps_asking_for_a_ledger_asks_every_station() -> None:
    placement = Placement(hosts := hosts_of("a" * 40))
    assert {node for tries in range(8) for node in placement.whom_to_ask(Kind.INDUCT, tries)} == hosts.keys()


@pytest.mark.parametrize("seed", range(20))
def test_a_transfer_is_exact_whatever_is_lost_repeated_or_reordered(seed: int) -> None:
    rng = Random(seed)
    rows = [Row(f"p{serial}", Terms(Kind.EJECT), serial // 2, bytes(99)) for serial in range(400)]

    def snapshot() -> Snapshot:
        share = rng.choice((0, 0.5, 0.99, 1))
        return Snapshot(
            LedgerHeader(rng.randrange(9)), {row.task: row for row in rows if rng.random() < share}
        )

    source, transfer = snapshot(), Transfer(1, Ballot(1, 1), 2, snapshot(), initial=True)
    on_the_way = []
    while transfer.result is None:
        request = transfer.request(0, RoundTrips())
        on_the_way += [page for page in source.answer(request) for _ in range(rng.randint(0, 2))]
        rng.shuffle(on_the_way)
        for _ in range(rng.randint(0, len(on_the_way))):
            transfer.on_page(on_the_way.pop())
    assert (transfer.result.header, transfer.result.rows) == (source.header, source.rows)


@pytest.mark.parametrize(("changed", "lacking"), [(0, 3), (1, 0), (20, 5), (60, 0)])
def test_a_transfer_takes_one_round_trip_if_only_the_newest_rows_differ(changed, lacking):
    rows = {f"p{serial}": Row(f"p{serial}", Terms(Kind.EJECT), serial, b"") for serial in range(5000)}
    held = dict(list(rows.items())[: len(rows) - lacking])
    for row in list(held.values())[len(held) - changed :]:
        held[row.task] = Row(row.task, row.terms, row.serial, b"old")
    source = Snapshot(LedgerHeader(), rows)
    transfer = Transfer(1, Ballot(1, 1), 2, Snapshot(LedgerHeader(), held), initial=True)
    for page in source.answer(transfer.request(0, RoundTrips())):
        transfer.on_page(page)
    assert transfer.result.rows == rows


def test_the_header_keeps_its_key_on_the_disk() -> None:
    stored = msgpack.encode({"format": 2, "head": LedgerHeader(epoch=7)})
    assert msgpack.decode(stored, type=Metadata).header.epoch == 7


def test_the_largest_batch_of_rows_fits_one_message_in_a_later_volume() -> None:
    number, members = 300 << 32, range(Kind.INDUCT, Kind.INDUCT + REPLICAS)
    ballot, version = Ballot(300 * BALLOTS_A_VOLUME, 2**63), DiskVersion(300 * BALLOTS_A_VOLUME, 2**31)
    header = LedgerHeader(
        300, number, 300, 300, 300, 2**63, 300, 300, 200, 200, 300, 300, 86_400, 2**31, 2**31
    )
    header = replace(header, keepers=KeeperNames(300, (Kind.EJECT,) * KEEPERS, (Kind.EJECT,) * KEEPERS))
    seen = dict.fromkeys(members, version)
    header = replace(header, undone_epoch=300, restored_epoch=300, dismissed_epoch=300, undated_at=2**50)
    message = Replicate(members[0], ballot, Purpose.COMMITTED, version, header, (), 0, (), seen, number)
    assert len(msgpack.encode(message)) + state_transfer._ROW_BYTES_A_MESSAGE <= BODY_BYTES
    most = next(state_transfer.in_batches([Row("p", Terms(Kind.EJECT), number, b"")] * 40))
    unsaved = replace(message, probe=number, seen_or_predecessors=(number,) * len(most))
    assert len(msgpack.encode(unsaved)) + state_transfer._ROW_BYTES_A_MESSAGE <= BODY_BYTES


def test_an_announcement_names_only_one_group_of_disks_while_a_ledger_moves(monkeypatch) -> None:
    site, encode, sent = FakeSite(REPLICAS, robots=0), authenticated_channel._encode, []
    site.run(3)
    for former in range(HOME + REPLICAS, HOME + 2 * REPLICAS):
        site.nodes[HOME]._ledgers.own._storage.saw(former, DiskVersion(1, 1))
    monkeypatch.setattr(authenticated_channel, "_encode", lambda one: sent.append(one) or encode(one))
    site.submit("p")
    site.run(2)
    assert 0 < max(len(one.seen) for one in sent if isinstance(one, Replicate)) <= REPLICAS
