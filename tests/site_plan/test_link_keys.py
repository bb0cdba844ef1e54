"""Who can work out which key."""

import pytest
from cryptography.hazmat.primitives.keywrap import InvalidUnwrap
from msgspec.structs import replace

from skerry.model.errors import MustStop
from skerry.model.node_names import NodeId, id_of
from skerry.site_plan import Draft, NodeKeyring, SitePlan, describe, successor
from skerry.site_plan.link_keys import public_key_of, with_radio_key
from skerry.site_plan.succession import with_new_radio_key
from tests.site_plan.sites import FIRST

INDUCT, EJECT, ROBOT, OTHER = map(id_of, ("induct-0", "eject-0", "robot-0", "robot-1"))


def secret(node: NodeId, generation: int = 0) -> bytes:
    return bytes([0, generation]) + node.to_bytes(2) * 15


def planned(*earlier: SitePlan, without: int = -1, rekeyed: int = -1, rotate: bool = False) -> SitePlan:
    nodes = {
        node: replace(member, public_key=public_key_of(secret(node, node == rekeyed)))
        for node, member in FIRST.plan.nodes.items()
        if node != without
    }
    draft = Draft(FIRST.plan.layout, nodes, FIRST.plan.settings, new_radio_key=rotate)
    return with_radio_key(successor(draft, earlier), b"the operator's secret")


def ring(node: NodeId, plan: SitePlan) -> NodeKeyring:
    return NodeKeyring(node, [secret(node), secret(node, 1)], plan)


def test_two_ends_of_a_link_share_a_key_that_no_other_pair_or_link_has() -> None:
    plan, keys = planned(), []
    for link in ("wire", "dock", "interlock"):
        for a, b in ((a, b) for a in plan.nodes for b in plan.nodes if a < b):
            key = ring(a, plan).key_for(link, b)
            assert key == ring(b, plan).key_for(link, a)
            robots = len({a, b} & {ROBOT, OTHER})
            assert (key is not None) == (robots == (link != "wire"))
            keys += [key] if key else []
    assert len(set(keys)) == len(keys) == 3 + 6 + 6


def test_all_radios_share_a_key_which_stays_until_one_of_them_leaves_or_the_operator_asks() -> None:
    first = planned()
    [key] = {ring(node, first).radio_key() for node in (INDUCT, ROBOT, OTHER)}
    assert key not in b"".join(member.radio_key for member in first.nodes.values())
    assert ring(EJECT, first).radio_key() == b""
    kept = [planned(first), planned(first, without=EJECT)]
    changed = [planned(first, without=OTHER), planned(first, rekeyed=OTHER), planned(first, rotate=True)]
    assert {ring(ROBOT, plan).radio_key() for plan in kept} == {key}
    assert len({key, *(ring(ROBOT, plan).radio_key() for plan in changed)}) == 4
    assert all("change the radio's key" in describe(first, plan) for plan in changed)


def test_a_revoked_robot_can_unwrap_nobodys_copy_of_the_new_key() -> None:
    first = planned()
    second = planned(first, without=OTHER)
    assert ring(INDUCT, second).key_for("dock", OTHER) is None
    for member in (first.nodes[OTHER], second.nodes[ROBOT], second.nodes[INDUCT]):
        doctored = replace(second, nodes={OTHER: replace(first.nodes[OTHER], radio_key=member.radio_key)})
        with pytest.raises(InvalidUnwrap):
            ring(OTHER, doctored).radio_key()


def test_a_node_whose_file_lacks_its_new_key_says_so() -> None:
    with pytest.raises(MustStop, match=r"Copy robot-0\.key"):
        NodeKeyring(ROBOT, [secret(ROBOT)], planned(planned(), rekeyed=ROBOT))


def test_later_plans_still_tell_of_a_revocation_and_a_rotation_is_none() -> None:
    """A robot that was away may skip the plan that made it."""
    first = planned()
    assert successor(with_new_radio_key(first, []), [first]).radio_revoked_in == 0
    for draft in (with_new_radio_key(first, [OTHER]), with_new_radio_key(first, [], now=True)):
        revoked = successor(draft, [first])
        later = planned(first, revoked, without=OTHER, rotate=True)
        assert revoked.radio_revoked_in == later.radio_revoked_in == revoked.version


def test_a_plan_that_ends_the_radios_key_at_once_is_told_from_one_that_does_not() -> None:
    """Bug 1340."""
    first = planned()
    for urgent in (with_new_radio_key(first, [OTHER]), with_new_radio_key(first, [], now=True)):
        gentle = urgent._replace(revokes_radio_key=False)
        assert successor(urgent, [first]).identity() != successor(gentle, [first]).identity()


def test_an_induct_stations_key_that_leaves_the_plan_loses_the_radio_at_once() -> None:
    first = planned()
    assert planned(first, without=OTHER).radio_revoked_in == 0
    assert planned(first, rekeyed=OTHER).radio_revoked_in == 0
    assert planned(first, rekeyed=INDUCT).radio_revoked_in == first.version + 1
