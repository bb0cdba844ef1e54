"""Who has to be heard before a station that has just started believes its plan's tokens."""

from types import SimpleNamespace

import pytest

from skerry.induct.membership.plan_confirmation import PlanConfirmation
from skerry.model.node_names import Kind


def is_confirmed(inducts, heard_inducts, heard_ejects, retired=0):
    """The site has three eject stations."""
    induct_ids, eject_ids = range(Kind.INDUCT, Kind.INDUCT + inducts), range(Kind.EJECT, Kind.EJECT + 3)
    floor = SimpleNamespace(induct_ids=induct_ids, eject_ids=eject_ids)
    context = SimpleNamespace(me=induct_ids[0], floor=floor, ledger_stations=induct_ids)
    confirmation = PlanConfirmation(context, None, set(induct_ids[inducts - retired :]), lambda: False)
    for station in (*induct_ids[1 : 1 + heard_inducts], *eject_ids[:heard_ejects]):
        confirmation.on_heard(station)
    return confirmation.doubt() is None


@pytest.mark.parametrize(
    ("inducts", "heard_inducts", "heard_ejects"),
    [(1, 0, 2), (2, 1, 2), (3, 2, 0), (3, 1, 2), (5, 4, 0), (5, 3, 2), (6, 4, 0), (6, 3, 2), (40, 32, 0)],
)
def test_these_witnesses_are_enough_and_no_fewer(inducts, heard_inducts, heard_ejects):
    assert is_confirmed(inducts, heard_inducts, heard_ejects)
    assert not (heard_inducts and is_confirmed(inducts, heard_inducts - 1, heard_ejects))
    assert not (heard_ejects and is_confirmed(inducts, heard_inducts, heard_ejects - 1))


@pytest.mark.parametrize(("inducts", "heard_inducts"), [(9, 5), (10, 5), (12, 6), (40, 20)])
def test_most_of_the_others_are_enough_with_most_of_the_eject_stations(inducts, heard_inducts):
    """Bug 1345."""
    test_these_witnesses_are_enough_and_no_fewer(inducts, heard_inducts, 2)


def test_a_retired_station_is_not_waited_for():
    assert is_confirmed(3, 0, 2, retired=2)
