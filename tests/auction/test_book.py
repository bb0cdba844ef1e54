"""The laws that make consensus a merge."""

from collections.abc import Iterable

from hypothesis import given
from hypothesis import strategies as st

from skerry.auction.book import Book
from skerry.auction.digest import Digest
from skerry.auction.entry import TENTHS, Entry, unpack, worth_of
from skerry.hub.names import NOBODY
from tests.auction.rig import CORRIDOR, EJECT, INDUCT, OTHER_INDUCT

NOW_S = 100.0
few = st.integers(0, 2)


@st.composite
def entries(draw: st.DrawFn) -> Entry:
    turn = draw(few)
    place = Entry(draw(st.sampled_from([INDUCT, OTHER_INDUCT])), draw(few), draw(few), turn)
    if turn % 2 == 0:
        return place
    expiry = int(NOW_S * TENTHS) + draw(st.integers(-2, 2)) * 30
    worth, robot = draw(st.tuples(st.integers(1, 3), few) | st.just((0, NOBODY)))
    return place._replace(round=draw(few), worth=worth, robot=robot, expiry=expiry, eject=EJECT)


histories = st.lists(entries().map(Entry.pack), max_size=12)


def book_of(*parts: Iterable[bytes], views: dict[int, int] | None = None) -> Book:
    book = Book(CORRIDOR, Digest(), ({} if views is None else views).__setitem__)
    for part in parts:
        for packed in part:
            book.merge(packed, NOW_S)
    return book


def state(book: Book) -> tuple[object, ...]:
    return book.packed, book.current, book.parcels, book.digest.whole, book.digest.buckets


@given(histories, histories)
def test_merging_is_commutative(a: list[bytes], b: list[bytes]) -> None:
    assert state(book_of(a, b)) == state(book_of(b, a)) == state(book_of(b[::-1], a[::-1]))


@given(histories, histories, histories)
def test_merging_is_associative(a: list[bytes], b: list[bytes], c: list[bytes]) -> None:
    assert state(book_of(book_of(a, b).packed.values(), c)) == state(
        book_of(a, book_of(b, c).packed.values())
    )


@given(histories)
def test_merging_is_idempotent(a: list[bytes]) -> None:
    book = book_of(a)
    assert not any(book.merge(packed, NOW_S) for packed in a)


@given(histories, st.floats(0, 10))
def test_the_recorded_view_is_the_book_and_names_no_lapsed_claim(a: list[bytes], later_s: float) -> None:
    views: dict[int, int] = {}
    book = book_of(a, views=views)
    book.lapse(NOW_S + later_s)
    claims = [entry for entry in map(unpack, book.packed.values()) if entry.robot != NOBODY]
    assert {lot: robot for lot, robot in views.items() if robot != NOBODY} == {e.lot: e.robot for e in claims}
    assert all(entry.expiry / TENTHS > NOW_S + later_s for entry in claims)


@given(histories, histories)
def test_digests_differ_when_books_do(a: list[bytes], b: list[bytes]) -> None:
    one, other = book_of(a), book_of(b)
    assert (one.digest.whole == other.digest.whole) == (one.packed == other.packed)


@given(st.floats(0, 5000), st.floats(1, 1000), few, few)
def test_within_a_round_the_lower_cost_wins_whoever_bids(
    cost_s: float, more_s: float, a: int, b: int
) -> None:
    parcel = Entry(INDUCT, 0, 1, 1, eject=EJECT)
    cheap = parcel.claimed(a, worth_of(cost_s, NOW_S, halted=False), 1)
    dear = parcel.claimed(b, worth_of(cost_s + more_s, NOW_S, halted=False), 9)
    assert cheap.pack() > dear.pack() > parcel.pack()


def test_a_claim_longer_than_a_lease_or_for_an_unknown_station_is_ignored() -> None:
    parcel = Entry(INDUCT, 0, 1, 1, eject=EJECT)
    odd = [parcel.claimed(1, 1, 10**6), parcel._replace(induct=INDUCT + 9), parcel._replace(eject=EJECT + 9)]
    assert not book_of(map(Entry.pack, odd)).packed
