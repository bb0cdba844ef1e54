"""The laws that let replicas exchange rows in any order, and the sizes that let rows fit the wire."""

from functools import reduce
from random import Random

from hypothesis import given
from hypothesis import strategies as st
from msgspec import msgpack
from msgspec.structs import replace

from skerry.ledger.salts import new_salt
from skerry.ledger.state_transfer import _ROW_BYTES_A_MESSAGE, in_batches
from skerry.model.delivery_times import Times, Vote, join_votes
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import (
    LIFT_MS_MAX,
    TRIP_MAX,
    CarrierStatus,
    LedgerHeader,
    OutcomeKind,
    Priority,
    Row,
    RowOutcome,
    ServiceMode,
    ServiceState,
    page_row,
)
from skerry.model.node_names import NOBODY, Kind
from skerry.model.permits import INCARNATIONS_MAX, PermitOwner, PermitOwners, join_permits
from skerry.model.ports import FAULT_CHARS
from skerry.model.task_id import ID_CHARS
from skerry.model.task_routes import Heading, Route, Terms
from skerry.model.tasks import DESTINATION_BYTES, EJECTS_MAX, REQUIREMENT_BYTES, REQUIRES_MAX
from skerry.net.authenticated_channel import BODY_BYTES
from skerry.net.wire.messages import (
    SERVICE_STATES_A_MESSAGE,
    TASKS_A_MESSAGE,
    ChuteState,
    RelayedAnswer,
    Report,
    ServiceStates,
)
from skerry.net.wire.replication import Ballot, DiskVersion, Purpose, Replicate, RowPage

small = st.integers(0, 2)
times = st.sampled_from([0.0, 1.0, 2.0])
rows = st.builds(
    Row,
    st.just("p"),
    st.just(Terms(Kind.EJECT)),
    st.integers(1, 2),
    st.just(b"salt"),
    st.just(False),
    st.builds(Priority, small, small),
    st.booleans(),
    st.sampled_from([NOBODY, 1, 2]),
    st.sampled_from([0.0, 1.5]),
    st.builds(CarrierStatus, small, st.booleans(), st.booleans()),
    st.lists(st.tuples(st.integers(1, 7), small)).map(lambda pairs: join_permits((), tuple(pairs))),
    st.booleans(),
    st.builds(RowOutcome, st.sampled_from(OutcomeKind), small, times),
    st.booleans(),
    st.builds(Route, small, small),
    small,
    st.just(1.0),
    times,
    st.lists(st.builds(Vote, st.integers(0, 3), st.builds(Times, times, times))).map(
        lambda votes: join_votes((), tuple(votes))
    ),
    expiring=st.booleans(),
    heading=st.builds(Heading, small, small, small, small),
    permit_owners=st.lists(st.builds(PermitOwner, st.integers(1, 7), st.integers(1, 7), small)).map(
        lambda owners: reduce(
            PermitOwners.join, (PermitOwners((one.chute,), (one,)) for one in owners), PermitOwners()
        )
    ),
    proposed=st.none() | st.builds(Route, small, small),
    end_chute=st.sampled_from([NOBODY, 1, 2]),
    is_stranded=st.booleans(),
    permit_round=st.integers(0, 4),
    was_unseen=st.booleans(),
    evidence=st.sampled_from(ParcelEvidence),
    hold=st.binary(max_size=1),
    trip=small,
    lift_ms=small,
).map(lambda row: replace(row, proposed=row.join(row).proposed))
headers = st.builds(LedgerHeader, *[small] * len(LedgerHeader.__struct_fields__))
service_states = st.builds(ServiceState, st.just(1), small, st.sampled_from(ServiceMode))


@given(st.one_of(*(st.tuples(entries, entries, entries) for entries in (rows, headers, service_states))))
def test_join_is_commutative_associative_and_idempotent(three: tuple[Row, Row, Row]) -> None:
    a, b, c = three
    assert a.join(b) == b.join(a)
    assert a.join(b).join(c) == a.join(b.join(c))
    assert a.join(a) == a


@given(rows)
def test_a_row_is_the_same_after_the_wire(row: Row) -> None:
    assert msgpack.decode(msgpack.encode(row), type=Row) == row


def test_a_token_belongs_to_one_parcel_and_one_robot() -> None:
    row, other = (Row("p", Terms(Kind.EJECT), 1, salt) for salt in (b"one", b"two"))
    assert row.token(1) == row.token(1)
    assert len({row.token(1), row.token(2), other.token(1)}) == 3


def test_the_largest_messages_fit() -> None:
    big, count, task, node = 2**62, 2**31, "x" * ID_CHARS, Kind.EJECT
    cleared = ((big, count),) * INCARNATIONS_MAX
    requires = ("r" * REQUIREMENT_BYTES,) * REQUIRES_MAX
    route = Route(count, node, (node,) * (EJECTS_MAX - 1), node, "d" * DESTINATION_BYTES, requires)
    row = Row(
        task,
        Terms(node, 1e9, 9, bytes(8)),
        big,
        new_salt(Random(0), 1e9),
        True,
        Priority(count, 9),
        True,
        NOBODY,
        1.1,
        CarrierStatus(count),
        cleared,
        True,
        RowOutcome(OutcomeKind.DELIVERED, big, 1e9),
        True,
        route,
        big,
        1e9,
        1e9,
        (Vote(count, Times(1e9, 1e9)),) * 8,
        count,
        heading=Heading(count, count, node, node, True),
        permit_owners=PermitOwners(
            (node,) * INCARNATIONS_MAX, (PermitOwner(big, node, count),) * INCARNATIONS_MAX
        ),
        permit_round=count,
        trip=TRIP_MAX,
        lift_ms=LIFT_MS_MAX,
    )
    undelivered = replace(row, votes=(), proposed=replace(route, requires=()))
    assert len(msgpack.encode(undelivered)) < len(msgpack.encode(row)) <= _ROW_BYTES_A_MESSAGE
    trip_note = page_row(f"trips/{'0' * 16}", big, msgpack.encode(replace(row, votes=())))
    assert len(msgpack.encode(trip_note)) <= _ROW_BYTES_A_MESSAGE
    header = LedgerHeader(count, big, count, count, count, big, count)
    ballot = Ballot(count, big)
    version = DiskVersion(count, big)
    seen = dict.fromkeys(range(node, node + 10), version)
    smallest = Row("p", Terms(node), 1, b"")
    batches = [batch for many in range(40) for batch in in_batches([row, *[smallest] * many, row, row, row])]
    batch = max(batches, key=lambda batch: len(msgpack.encode(batch)))
    chute = ChuteState(big, True, ServiceState(node, big), fault="f" * FAULT_CHARS)
    for message in (
        Replicate(node, ballot, Purpose.COMMITTED, version, header, batch, 0, (), seen),
        Replicate(node, ballot, Purpose.REPLY, version, header, batch, big),
        Replicate(node, ballot, Purpose.REQUEST, version, header, (), big, (task,)),
        RowPage(node, ballot, True, header, (big, count), (big, count), batch),
        RelayedAnswer(node, big, Report(node, (task,) * TASKS_A_MESSAGE, (), state=chute)),
        ServiceStates(True, (ServiceState(node, count),) * SERVICE_STATES_A_MESSAGE),
    ):
        unused = _ROW_BYTES_A_MESSAGE - sum(len(msgpack.encode(one)) for one in batch)
        assert len(msgpack.encode(message)) + unused * (getattr(message, "rows", ()) == batch) <= BODY_BYTES


def test_a_delivery_wins_a_join_with_every_other_outcome() -> None:
    delivered = RowOutcome(OutcomeKind.DELIVERED)
    assert {RowOutcome(kind).join(delivered) for kind in OutcomeKind} == {delivered}


def test_a_permit_that_comes_after_the_outcome_does_not_move_where_the_carrier_was_last_seen() -> None:
    """Bug 372."""
    row = Row("p", Terms(Kind.EJECT), 1, b"")
    permitted, lost = replace(row, permits=((1, 1),)), replace(row, end=RowOutcome(OutcomeKind.CARRIER_LOST))
    assert lost.join(permitted).carrier_status == lost.carrier_status
