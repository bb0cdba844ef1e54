"""The ordered table of rows, against a plain dictionary, and the work that it saves."""

from random import Random

import pytest
from msgspec.structs import replace

from skerry.ledger.row_table import END, START, RowTable
from skerry.model.ledger_rows import Row
from skerry.model.requests import Query
from skerry.model.task_routes import Terms
from skerry.model.tasks import State, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, FakeSite


@pytest.mark.parametrize("size", [0, 5, 300, 3000])
@pytest.mark.parametrize("seed", range(5))
def test_two_copies_that_have_drifted_apart_know_how_they_differ(size, seed):
    rng, rows = Random(seed), [Row(f"t{n}", Terms(EJECT), n // 2, b"") for n in range(size)]
    tables, plain = [RowTable(rows)], [{row.task: row for row in rows} for _ in range(2)]
    tables.append(tables[0].copy())
    for _ in range(rng.choice([0, 3, 200])):
        side, task = rng.randrange(2), f"t{rng.randrange(size + 9)}"
        if (row := plain[side].pop(task, None)) and rng.random() < 0.4:
            tables[side].drop(task)
            continue
        new = Row(task, Terms(EJECT), rng.randrange(size + 9), b"")
        plain[side][task] = replace(row, renewed=size) if row and rng.random() < 0.7 else new
        tables[side].put(plain[side][task])
    for side, (table, its) in enumerate(zip(tables, plain, strict=True)):
        assert table.rows == its
        assert set(table.not_in(tables[1 - side])) == {*its.values()} - {*plain[1 - side].values()}
        assert table.digest(START, END) == RowTable(its.values()).digest(START, END)
        assert set(table.below(size // 4)) == {row for row in its.values() if row.position < size // 4}


def test_a_restart_and_a_mirrors_list_rehash_no_row_that_has_not_changed(monkeypatch):
    site = FakeSite(6, robots=0)
    site.run(1)
    for number in range(600):
        assert site.ask(HOME, "submit", TaskRequest(f"p{number:03}", EJECT)).status
        assert number % 100 == 7 or site.ask(HOME, "cancel", f"p{number:03}").code is StatusCode.OK
    site.run(3)
    site.restart(site.inducts[-1])
    put, hashed = RowTable.put, []
    monkeypatch.setattr(RowTable, "put", lambda self, row: hashed.append(row) or put(self, row))
    site.run(5)
    assert site.get(HOME, "health").mirrors_in_step == 5
    for filters, first in (({"open": True}, (7, 107)), ({"state": State.CANCELLED, "after": "p005"}, (6, 8))):
        listed = site.ask(FIRST, "page", Query(induct=HOME, limit=2, **filters)).tasks
        assert [one.task_request.barcode for one in listed] == [f"p{number:03}" for number in first]
    assert hashed == []
