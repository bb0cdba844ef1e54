"""A flat table behaves as a dictionary does."""

from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from skerry.model.flat import FlatTable, bits_in, cells_for, number_at


@pytest.mark.parametrize("size", [3, 40, 1500])
def test_a_table_holds_what_a_dictionary_would_and_in_the_same_order(size: int) -> None:
    rng, table, model = Random(size), FlatTable(2), {}
    keys = [rng.getrandbits(rng.choice([4, 16, 63])) for _ in range(size)]
    for turn in range(1, 20_000):
        key = rng.choice(keys if turn % 10_000 < 4000 else keys[:2])
        if turn % 10_000 == 4000:
            table.clear()
            model.clear()
        elif rng.random() < 0.4:
            table.discard(key)
            model.pop(key, None)
        else:
            row = table.add(key)
            assert table.ints[row + 1] == model.get(key, 0)
            table.ints[row + 1] = model[key] = turn
        assert (table.count, table.find(key) > 0) == (len(model), key in model)
        assert turn % 100 or table.keys() == list(model)
    assert len(table.ints) < 1000, "it has not given up its large buffer"


@given(st.binary(max_size=15), st.binary(max_size=20))
def test_a_string_is_kept_and_compared_as_bytes_are(held: bytes, other: bytes) -> None:
    table = FlatTable(1 + cells_for(15))
    cell = table.add(1) + 1
    table.add(2)
    table.put_string(cell, b"x" + held, 1, 1 + len(held))
    order = table.compare_string(cell, other + b"x", 0, len(other))
    assert (table.string(cell), order > 0, order == 0) == (held, other > held, other == held)
    assert table.keys() == [1, 2]


@given(st.integers(0, 2**63 - 1))
def test_bits_are_counted(word: int) -> None:
    assert bits_in(word) == word.bit_count()


def test_no_number_is_read_beyond_the_end() -> None:
    assert number_at(b"\1\2\3", 1, 2) == 0x203
    with pytest.raises(IndexError):
        number_at(b"\1\2\3", 2, 2)
