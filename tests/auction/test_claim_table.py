"""The laws that make consensus a merge."""

from collections.abc import Iterable

from hypothesis import given
from hypothesis import strategies as st

from skerry.auction.consensus.claim import Claim, bid_key_of, unpack
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.consensus.leases import INTERVAL_S, interval_at
from skerry.model.node_names import NOBODY
from tests.auction.rig import CORRIDOR, EJECT, INDUCT, OTHER_INDUCT

NOW_S = 100.0
few = st.integers(0, 2)


@st.composite
def records(draw: st.DrawFn) -> Claim:
    turn = draw(few)
    place = Claim(draw(st.sampled_from([INDUCT, OTHER_INDUCT])), draw(few), draw(few), turn)
    if turn % 2 == 0:
        return place
    expiry = interval_at(NOW_S) + draw(st.integers(-2, 2))
    bid_key, robot = draw(st.tuples(st.integers(1, 3), few) | st.just((0, NOBODY)))
    return place._replace(round=draw(few), bid_key=bid_key, robot=robot, expiry=expiry, eject=EJECT)


histories = st.lists(records().map(Claim.pack), max_size=12)


def table_of(*parts: Iterable[bytes], views: dict[int, int] | None = None) -> ClaimTable:
    table = ClaimTable(CORRIDOR, ({} if views is None else views).__setitem__)
    for part in parts:
        table.merge(part, NOW_S)
    return table


def state(table: ClaimTable) -> tuple[object, ...]:
    store, parcels = table.store, {induct: listing.in_order() for induct, listing in table.listings.items()}
    return store.records(), parcels, store.digest, store.summary(0, 17)


@given(histories, histories)
def test_merging_is_commutative(a: list[bytes], b: list[bytes]) -> None:
    assert state(table_of(a, b)) == state(table_of(b, a)) == state(table_of(b[::-1], a[::-1]))


@given(histories, histories, histories)
def test_merging_is_associative(a: list[bytes], b: list[bytes], c: list[bytes]) -> None:
    assert state(table_of(table_of(a, b).store.records(), c)) == state(
        table_of(a, table_of(b, c).store.records())
    )


@given(histories)
def test_merging_is_idempotent(a: list[bytes]) -> None:
    table = table_of(a)
    assert not table.merge(a, NOW_S)


@given(histories, st.floats(0, 10))
def test_the_recorded_view_is_the_table_and_names_no_lapsed_claim(a: list[bytes], later_s: float) -> None:
    views: dict[int, int] = {}
    table = table_of(a, views=views)
    table.advance(NOW_S + later_s)
    claims = [claim for claim in map(unpack, table.store.records()) if claim.robot != NOBODY]
    assert {task_key: robot for task_key, robot in views.items() if robot != NOBODY} == {
        e.task_key: e.robot for e in claims
    }
    assert all(claim.expiry * INTERVAL_S > NOW_S + later_s for claim in claims)


@given(histories, histories)
def test_digests_differ_when_tables_do(a: list[bytes], b: list[bytes]) -> None:
    one, other = table_of(a), table_of(b)
    assert (one.store.digest == other.store.digest) == (one.store.records() == other.store.records())


@given(st.floats(0, 5000), st.floats(1, 1000), few, few)
def test_within_a_round_the_lower_cost_wins_whoever_bids(
    cost_s: float, more_s: float, a: int, b: int
) -> None:
    parcel = Claim(INDUCT, 0, 1, 1, eject=EJECT)
    cheap = parcel.claimed(a, bid_key_of(cost_s, NOW_S, halted=False), 1)
    dear = parcel.claimed(b, bid_key_of(cost_s + more_s, NOW_S, halted=False), 9)
    assert cheap.pack() > dear.pack() > parcel.pack()


def test_a_claim_longer_than_a_lease_or_for_a_station_that_no_near_plan_could_have_is_ignored() -> None:
    parcel = Claim(INDUCT, 0, 1, 1, eject=EJECT)
    odd = [
        parcel.claimed(1, 1, interval_at(NOW_S) + 5),
        parcel._replace(induct=INDUCT + 99),
        parcel._replace(eject=INDUCT),
    ]
    assert not table_of(map(Claim.pack, odd)).store.records()
