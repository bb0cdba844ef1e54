"""A summary shows where two stores differ, and a collision hides nothing for long."""

from collections.abc import Iterable
from math import inf
from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.auction.consensus.claim import Claim
from skerry.auction.consensus.records import KEY_BYTES, SALTS, RecordStore
from tests.auction.rig import INDUCT

claims = st.tuples(st.integers(INDUCT, INDUCT + 3), st.integers(0, 9), st.just(1), st.integers(0, 2)).map(
    lambda fields: Claim(*fields)
)


def store_of(claims: Iterable[Claim], now_s: float = 0.0) -> RecordStore:
    store = RecordStore()
    for claim in claims:
        store.put(claim.key, claim.pack(), now_s)
    return store


def belts(inducts: int, slots: int) -> list[Claim]:
    return [Claim(INDUCT + induct, slot, 1, 1) for induct in range(inducts) for slot in range(slots)]


def found(mine: RecordStore, theirs: RecordStore, most_bytes: int = 900) -> list[list[bytes]]:
    """With each salt."""
    return [mine.differing(theirs.summary(salt, most_bytes), inf) for salt in range(SALTS)]


@given(st.lists(claims))
def test_hashes_depend_only_on_what_is_held_now(history: list[Claim]) -> None:
    store, direct = store_of(history), store_of({claim.key: claim for claim in history}.values())
    assert (store.digest, store.records()) == (direct.digest, direct.records())
    assert found(store, direct) == [[]] * SALTS
    for record in store.records():
        store.put(record, b"", 0.0)
    assert (store.digest, store.records(), set(store.summary(0, 900))) == (0, [], {0})


@pytest.mark.parametrize("seed", range(10))
def test_a_full_summary_finds_exactly_the_buckets_that_differ(seed: int) -> None:
    """On this site no two belts share a bucket, so a bucket is four neighbouring slots."""
    common = belts(40, 16)
    changed = [claim._replace(slot_version=2) for claim in Random(seed).sample(common, 12)]
    buckets = {(claim.induct, claim.slot // 4) for claim in changed}
    expected = {claim.key for claim in common if (claim.induct, claim.slot // 4) in buckets}
    assert set().union(*found(store_of(common + changed), store_of(common))) == expected


@given(st.lists(claims), st.lists(claims), st.sampled_from([17, 60, 900]))
def test_a_folded_summary_fits_and_misses_no_record(
    ours: list[Claim], others: list[Claim], room: int
) -> None:
    mine, theirs = store_of(belts(40, 2) + ours), store_of(belts(40, 2) + others)
    assert len(theirs.summary(0, room)) <= room
    lacking = {record[:KEY_BYTES] for record in set(mine.records()) - set(theirs.records())}
    assert lacking <= set().union(*found(mine, theirs, room))


def test_a_difference_that_one_salt_hides_is_shown_by_another() -> None:
    old, key = store_of(belts(1, 1)), belts(1, 1)[0].key
    finds = [found(store_of([Claim(INDUCT, 0, epoch, 0)]), old) for epoch in range(2, 2000)]
    hidden = [by_salt for by_salt in finds if [] in by_salt]
    assert 10 < len(hidden) < 60 and all(by_salt.count([key]) >= SALTS - 2 for by_salt in hidden)


def test_a_bucket_that_has_just_changed_is_left_out() -> None:
    mine, summary = store_of(belts(1, 1), now_s=5.0), RecordStore().summary(0, 900)
    assert (mine.differing(summary, 4.9), len(mine.differing(summary, 5.0))) == ([], 1)


@given(st.binary(min_size=1, max_size=600))
def test_any_bytes_will_do_as_a_summary(summary: bytes) -> None:
    store = store_of(belts(3, 5))
    assert set(store.differing(summary, inf)) <= {record[:KEY_BYTES] for record in store.records()}
