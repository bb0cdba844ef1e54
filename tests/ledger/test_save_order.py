"""No task outlasts an earlier one of its batch, so the batch's repeat is saved in its order. Bug 1680."""

import math
from itertools import count

import pytest

from skerry.induct.requests.saving_order import SavingOrder
from skerry.model.task_id import barcode_of
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, SECOND, FakeSite, on_time

BARCODES = [f"p{number:02}" for number in range(40)]


def send_batch(site: FakeSite) -> list:
    answers, order = [], SavingOrder(BARCODES)

    def submit(node, now):
        for barcode in BARCODES:
            node.requests.submit(TaskRequest(barcode, EJECT), now, answers.append, batch=order)

    site.call(HOME, submit)
    return answers


def lose_the_disk_and_repeat(site: FakeSite) -> list[str]:
    site.fate = on_time
    site.restart(HOME, "empty")
    site.run(5)
    answers = send_batch(site)
    site.run(1)
    assert len(answers) == len(BARCODES)
    assert {answer.code for answer in answers} <= {StatusCode.OK, StatusCode.SAVED}
    rows = sorted(site.nodes[HOME]._own.ledger.rows.values(), key=lambda row: row.serial)
    return [barcode_of(row.task) for row in rows if not row.is_page]


def idle_site() -> FakeSite:
    site = FakeSite(6, robots=0, queue=len(BARCODES))
    site.run(2)
    return site


@pytest.mark.parametrize("lost", range(4))
def test_every_mirror_misses_one_datagram(lost):
    site = idle_site()
    sent = {station: count() for station in site.inducts}
    site.fate = lambda at: (
        math.inf if at.node == HOME and at.to in sent and next(sent[at.to]) == lost else 0.0
    )
    send_batch(site)
    assert lose_the_disk_and_repeat(site) == BARCODES


def test_a_read_does_not_spread_a_task_ahead_of_the_earlier_ones():
    site = idle_site()
    site.fate = lambda at: math.inf if at.node == HOME and at.to != FIRST else 0.0
    send_batch(site)
    site.run(0.1)
    site.crash(HOME)
    site.cut = set(site.inducts[4:])
    answers = site.send(SECOND, "read", HOME, BARCODES[-1], may_write=False)
    site.run(2)
    assert all(answer.code is StatusCode.UNAVAILABLE for answer in answers)
    site.crash(FIRST)
    site.cut.clear()
    assert lose_the_disk_and_repeat(site) == BARCODES


def test_a_batch_waits_for_no_repeat_on_a_sound_wire():
    site = idle_site()
    answers = send_batch(site)
    site.run(0.01)
    assert [answer.code for answer in answers] == [StatusCode.SAVED] * len(BARCODES)
