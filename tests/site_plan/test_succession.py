"""A name means one node for ever, and a plan is believed only for its signature."""

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from skerry.model.api_tokens import ApiToken, Role
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, id_of
from skerry.site_plan import Member, SignedPlan, describe, successor
from skerry.site_plan.succession import check_acceptable, draft_of, needs_restart, with_new_radio_key
from tests.site_plan.sites import FIRST, OTHER_KEY, signed


def test_a_station_that_is_added_before_the_others_on_the_map_renames_none():
    second = signed(FIRST, eject_2=3)
    assert second.plan.floor().ejects == (*FIRST.plan.floor().ejects, 3)
    assert describe(FIRST.plan, second.plan) == ["add eject-2 at x=3, y=0"]


def test_a_plan_says_since_which_version_its_induct_stations_have_been_on_their_hosts():
    grown = signed(signed(FIRST, eject_2=3), eject_2=3, induct_1=1)
    later = signed(grown, eject_2=3, induct_1=1, robot_2=None)
    assert [one.plan.hosts_since for one in (FIRST, grown, later)] == [0, 3, 3]


def test_a_removed_station_keeps_its_name_and_leaves_its_cell_to_another():
    third = signed(signed(FIRST, eject_0=False), eject_0=False, eject_2=8)
    floor = third.plan.floor()
    assert (floor.station_at(8), floor.cell_of(id_of("eject-0"))) == (id_of("eject-2"), 8)
    with pytest.raises(BadInput, match=r"nodes\.eject-0: it was removed.*Call the new node eject-3"):
        signed(third, eject_0=5, eject_2=8)


@pytest.mark.parametrize(
    ("changes", "complaint"),
    [
        ({"eject_0": 17, "eject_1": 8}, "eject-0.at: it stands at x=8, y=0, not at x=8, y=1"),
        ({"eject_5": 3}, "nodes.eject-5: stations are numbered in turn, so call it eject-2"),
        ({"induct_0": False}, "expected at least one induct station"),
        ({"rows": ("E.......S.", "." * 10)}, "the map was 9 by 2 cells"),
        ({"rows": ("E.......S", "........@")}, "eject-1 at x=8, y=1 can't be reached"),
    ],
)
def test_an_edit_that_would_change_a_names_meaning_is_refused(changes, complaint):
    with pytest.raises(BadInput, match=complaint):
        signed(FIRST, **changes)


def test_rival_plans_that_gave_one_name_to_two_stations_are_joined_only_by_removing_it():
    rivals = signed(FIRST, eject_2=3), signed(FIRST, eject_2=4)
    with pytest.raises(BadInput, match="remove eject-2"):
        signed(*rivals, eject_2=3)
    assert signed(*rivals, eject_3=3).version == 3


def test_a_description_names_aisles_and_chargers():
    second = signed(FIRST, rows=("E.@@..C.S", "........."), robot_1=False)
    assert describe(FIRST.plan, second.plan) == [
        "remove robot-1, for good",
        "close 2 cells within x=2 to 3, y=0 to 0",
        "add a charger at x=6, y=0",
    ]


@given(st.integers(0, 8 * len(FIRST.data) - 1))
def test_no_bit_of_a_plan_can_be_changed(bit):
    data = bytearray(FIRST.data)
    data[bit // 8] ^= 1 << bit % 8
    with pytest.raises(BadInput):
        SignedPlan.read(bytes(data), FIRST.site)


def test_a_plan_signed_with_another_key_is_another_sites():
    with pytest.raises(BadInput, match=f"not of {FIRST.site}"):
        SignedPlan.read(signed(FIRST, key=OTHER_KEY).data, FIRST.site)


def test_a_station_is_as_old_as_only_those_that_no_plan_had_it_without():
    home, second, third = map(id_of, ("induct-0", "induct-1", "induct-2"))
    rivals = signed(FIRST, induct_1=1), signed(FIRST, induct_1=1, induct_2=2)
    assert rivals[1].plan.inducts_as_old_as(second) == {home, second, third}
    joined = signed(*rivals, induct_1=1, induct_2=2)
    assert joined.plan.inducts_as_old_as(home) == {home}
    assert joined.plan.inducts_as_old_as(second) == {home, second}
    assert signed(joined, induct_1=False, induct_2=2).plan.inducts_as_old_as(third) == {home, third}


def test_a_revoked_token_or_key_never_comes_back_under_any_name():
    token, member = ApiToken.of("leaked", Role.READ), Member(dock="r:1", public_key=b"captured")
    plain = draft_of(FIRST.plan)
    with_both = successor(plain._replace(tokens={"a": token}, nodes={**plain.nodes, 2: member}), [FIRST.plan])
    later = successor(plain, [successor(plain, [with_both])])
    for draft in (plain._replace(tokens={"b": token}), plain._replace(nodes={**plain.nodes, 3: member})):
        with pytest.raises(BadInput, match="it was revoked"):
            successor(draft, [later])
    forgetful = replace(later, version=9, tokens={"a": token}, revoked=())
    with pytest.raises(BadInput, match="made without the tokens and keys"):
        check_acceptable(0, later, forgetful)


def test_a_station_takes_no_plan_that_was_made_from_a_rival_of_its_own():
    mine, rival = signed(FIRST, rows=("E.@.....S", ".........")), signed(FIRST)
    with pytest.raises(BadInput, match="made from another plan"):
        check_acceptable(id_of("eject-0"), mine.plan, signed(rival).plan)
    later = signed(mine, rival)
    for _ in range(40):
        check_acceptable(id_of("eject-0"), mine.plan, later.plan)
        later = signed(later)
    assert len(later.plan.replaces) == 32


@pytest.mark.parametrize("order", [1, -1])
def test_joining_rivals_brings_back_no_radio_key_that_one_of_them_has_ended(order):
    """Bug 1521."""
    rotated = successor(with_new_radio_key(FIRST.plan, (), now=True), [FIRST.plan])
    other = signed(FIRST, eject_2=3).plan
    joined = successor(draft_of(other), [rotated, other][::order])
    assert joined.radio_key_id != FIRST.plan.radio_key_id == other.radio_key_id
    assert joined.radio_revoked_in == joined.version


def rotated_at_once(plan):
    return successor(with_new_radio_key(plan, (), now=True), [plan])


def test_rivals_that_each_end_the_radio_key_get_different_ones():
    """Bug 1622."""
    one, other = (rotated_at_once(signed(FIRST, eject_2=cell).plan) for cell in (3, 4))
    assert one.radio_key_id != other.radio_key_id


def test_a_robot_takes_no_rival_that_lacks_its_revocation():
    """Bug 1623."""
    rival = signed(signed(FIRST, eject_2=3), eject_2=3, robot_2=None).plan
    check_acceptable(id_of("robot-0"), FIRST.plan, rival)
    with pytest.raises(BadInput, match="radio"):
        check_acceptable(id_of("robot-0"), rotated_at_once(FIRST.plan), rival)


def test_ending_the_radio_key_is_done_only_once_the_stations_have_that():
    """Bug 1624."""
    assert id_of("induct-0") in rotated_at_once(FIRST.plan).stations_at_last_revocation()


def test_an_induct_station_restarts_if_a_join_moves_the_bit_of_a_capability():
    """Bug 1672. Its waiting parcels are listed with the old bit."""

    def giving(names, earlier):
        draft = draft_of(FIRST.plan)
        nodes = {**draft.nodes, 0: replace(draft.nodes[0], capabilities=names)}
        return successor(draft._replace(nodes=nodes), earlier)

    wide, cold = (giving((name,), [FIRST.plan]) for name in ("wide", "cold"))
    joined = giving(("cold", "wide"), [wide, cold])
    assert [needs_restart(Kind.INDUCT, old, joined) for old in (FIRST.plan, wide, cold)] == [
        False,
        False,
        True,
    ]
    assert not needs_restart(0, cold, joined)
