"""Each step for the data of version 0.1.0, on entries as that version and 0.2.0 encoded them."""

import itertools

from msgspec import msgpack

from skerry.migration import from_0_1
from skerry.migration.old_disk import OldDisk
from skerry.model.ledger_rows import LedgerHeader, OutcomeKind, Row
from skerry.model.node_names import NOBODY, Kind
from skerry.site_plan.plan_vote import PlanBallot, SignedBallot
from tests.site_plan.sites import KEY

HOME = int(Kind.INDUCT)
SERIAL = 4 << 32 | 9
OF_0_1_0, KEPT_BY_0_2_0, OF_0_2_0 = [], [[], 0, False], [[], 0, True]


def row(tail=OF_0_1_0, carrier=NOBODY, permits=(), end=OutcomeKind.OPEN):
    first = ["P", [Kind.EJECT, None, 0], SERIAL, b"salt", False, [0, 0], carrier != NOBODY, carrier, 0.0]
    return [*first, [0, False, False], permits, False, [end, 0, 0.0], False, [0, 0], 0, 0.0, 0.0, *tail]


def encoded(entries):
    return {key: msgpack.encode(value) for key, value in entries.items()}


def migrated(old_row):
    disk = OldDisk(HOME, "state", encoded({f"{HOME}/": {"head": [5, 0, 0, 0, 0, 1]}, f"{HOME}/P": old_row}))
    from_0_1.rows_that_named_no_carrier_first(disk)
    header = msgpack.encode(msgpack.decode(disk.entries[f"{HOME}/"])["head"])
    return msgpack.decode(header, type=LedgerHeader), msgpack.decode(disk.entries[f"{HOME}/P"], type=Row)


def test_only_an_open_row_that_may_hide_a_pickup_puts_its_epoch_in_doubt():
    assert [migrated(row(tail))[0].doubt_epoch for tail in (OF_0_1_0, KEPT_BY_0_2_0, OF_0_2_0)] == [4, 4, 0]
    assert (
        migrated(row(carrier=3))[0].doubt_epoch
        == migrated(row(end=OutcomeKind.CANCELLED))[0].doubt_epoch
        == 0
    )
    assert not migrated(row())[0].has_gap


def test_a_finished_task_still_shows_where_its_carrier_was_last_seen():
    """Bug 428."""
    for tail, permits, at_eject in (
        (OF_0_1_0, [[1, 1]], True),
        (OF_0_1_0, [], False),
        (OF_0_2_0, [[1, 1]], False),
    ):
        assert (
            migrated(row(tail, 3, permits, OutcomeKind.CARRIER_LOST))[1].carrier_status.at_eject == at_eject
        )


def test_a_replica_that_was_behind_joins_to_the_row_of_one_that_was_not():
    history = [row(), row(carrier=3), row(carrier=3, permits=[[1, 1]])]
    history.append(row(carrier=3, permits=[[1, 1]], end=OutcomeKind.DELIVERED))
    for (_, earlier), (_, later) in itertools.combinations(map(migrated, history), 2):
        assert earlier.join(later) == later.join(earlier) == later


def test_a_waiting_parcel_gets_the_serial_of_its_row():
    label = ["P", HOME, Kind.EJECT]
    for before, after in (
        ([label, 0], [label, 0, NOBODY, None, SERIAL]),
        ([label, 0, NOBODY, None, 0, False], [label, 0, NOBODY, None, SERIAL, False]),
        ([label, 0, NOBODY, None, 7, False], [label, 0, NOBODY, None, 7, False]),
        ([label, 1], [label, 1]),
    ):
        disk = OldDisk(HOME, "belt", encoded({"P": before, "no row": before}), encoded({f"{HOME}/P": row()}))
        from_0_1.belt_entries_without_serials(disk)
        assert disk.entries == encoded({"P": after, "no row": before})


def test_only_unsealed_ballots_are_dropped():
    sealed = {"site/promised": SignedBallot.sign(PlanBallot(2, 1, b"a"), KEY).data}
    from_0_1.unsealed_ballots(disk := OldDisk(HOME, "state", sealed | {"site/accepted": bytes(120)}))
    assert disk.entries == sealed
