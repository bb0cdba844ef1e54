"""What the one safety check refuses, and that accepting one risk accepts no other."""

import pytest
from msgspec.structs import replace

from skerry.admin.plan_review import review
from skerry.model.api_tokens import ApiToken, Role
from skerry.model.node_names import Kind, id_of
from skerry.site_plan import SignedPlan, successor, transfer
from skerry.site_plan.rollout import Rollout
from skerry.site_plan.succession import draft_of, with_new_radio_key
from tests.site_plan.sites import FIRST, KEY, signed

SIX = {f"induct_{number}": number for number in range(6)}
PLAN = signed(**SIX)
ROTATION = with_new_radio_key(PLAN.plan, [])


def reviewed(draft, answering, *accepted, task="", rival=None, catching_up=(), plan=PLAN):
    rollout = Rollout(plan)
    for number in answering:
        held = rival if rival and number == 0 else plan
        rollout.plans[held.digest] = held
        stamp = transfer.stamp_of(held, id_of(f"induct-{number}"), is_reply=True)
        rollout.answer(transfer.encode(replace(stamp, catching_up=number in catching_up)), print)
    for eject in PLAN.plan.existing(Kind.EJECT) if answering else ():
        rollout.answer(transfer.encode(transfer.stamp_of(PLAN, eject, is_reply=True)), print)
    return review(draft, rollout, lambda *_: task, accepted)


def risks(*arguments, **more):
    return [objection.risk for objection in reviewed(*arguments, **more).objections]


def test_a_majority_suffices_and_a_minority_must_name_each_station_that_is_off():
    assert risks(ROTATION, range(4)) == []
    off = [f"off:induct-{number}" for number in (3, 4, 5)]
    assert risks(ROTATION, range(3)) == risks(ROTATION, range(3), "site-stopped") == off
    assert risks(ROTATION, range(3), *off[:2]) == off[2:]
    found = reviewed(ROTATION, range(3), *off)
    assert not found.objections and [needed for _, needed in found.electorates] == [3]


def test_a_station_that_is_catching_up_counts_only_if_every_silent_one_is_said_to_be_off():
    assert risks(ROTATION, range(5), catching_up=[0]) == risks(ROTATION, range(6), catching_up=range(6)) == []
    assert risks(ROTATION, range(4), catching_up=[0]) == ["off:induct-4", "off:induct-5"]


@pytest.mark.parametrize("draft", [ROTATION, draft_of(PLAN.plan)])
def test_a_command_that_reaches_nobody_is_refused_even_if_it_would_change_nothing(draft):
    assert risks(draft, []) == ["site-stopped"]
    assert risks(draft, [], "site-stopped") == []


def test_a_parcel_may_be_stranded_only_on_the_robot_that_was_named():
    draft = with_new_radio_key(PLAN.plan, [0, 1])
    assert risks(draft, range(6), "stranded:robot-0", task="P") == ["stranded:robot-1", "no-robot"]


def test_an_induct_station_leaves_only_by_being_retired_so_never_on_a_stopped_site():
    draft = draft_of(signed(PLAN, **SIX | {"induct_5": False}).plan)._replace(edited_from=PLAN.plan.draft_id)
    assert reviewed(draft, range(5)).to_retire == [id_of("induct-5")]
    for answering in ([], range(6)):
        assert risks(draft, answering, "site-stopped", "stranded:induct-5", "") == [""]


def test_new_keys_for_so_many_stations_that_the_site_could_stop_are_refused():
    def with_new_keys(many):
        draft, nodes = draft_of(PLAN.plan), [id_of(f"induct-{number}") for number in range(many)]
        changed = {node: replace(draft.nodes[node], public_key=node.to_bytes(32)) for node in nodes}
        return draft._replace(nodes={**draft.nodes, **changed})

    assert risks(with_new_keys(2), range(6)) == []
    assert risks(with_new_keys(2), range(5)) == ["stop:induct-0", "stop:induct-1"]


def test_a_site_of_three_could_stop_for_one_new_key():
    plan, node = signed(**{f"induct_{number}": number for number in range(3)}), id_of("induct-0")
    draft = draft_of(plan.plan)
    changed = {node: replace(draft.nodes[node], public_key=node.to_bytes(32))}
    assert risks(draft._replace(nodes={**draft.nodes, **changed}), range(3), plan=plan) == ["stop:induct-0"]


def test_no_station_is_restarted_while_one_that_it_may_need_is_silent():
    draft, node = draft_of(PLAN.plan), id_of("induct-0")
    draft = draft._replace(nodes={**draft.nodes, node: replace(draft.nodes[node], dock="induct-0:2")})
    assert (risks(draft, range(6)), risks(draft, range(5))) == ([], ["stop:induct-0"])


def test_no_station_on_two_hosts_is_restarted_while_half_of_the_eject_stations_are_silent():
    def on_hosts(plan, hosts):
        draft, inducts = draft_of(plan.plan), zip(plan.plan.existing(Kind.INDUCT), hosts, strict=True)
        wired = {node: replace(draft.nodes[node], wire=f"{host}:{node}") for node, host in inducts}
        return draft._replace(nodes={**draft.nodes, **wired})

    def risks_of_growing(hosts, *ejects):
        plan = SignedPlan.sign(successor(on_hosts(FIRST, "a"), []), KEY)
        grown = on_hosts(signed(induct_1=1, induct_2=2), hosts)._replace(edited_from=plan.plan.draft_id)
        rollout = Rollout(plan)
        for name in ("induct-0", *ejects):
            rollout.answer(transfer.encode(transfer.stamp_of(plan, id_of(name), is_reply=True)), print)
        return [objection.risk for objection in review(grown, rollout, lambda *_: "", ()).objections]

    assert risks_of_growing("abc") == ["no-witnesses"]
    assert risks_of_growing("abb", "eject-0") == ["stop:induct-0"]
    assert risks_of_growing("abb", "eject-0", "eject-1") == risks_of_growing("abc", "eject-0") == []


def test_rival_plans_are_joined_only_if_the_operator_says_so():
    rival = signed(**SIX, robot_2=None)
    assert risks(ROTATION, range(6), rival=rival) == ["rival-plans"]
    joined = reviewed(ROTATION, range(6), "rival-plans", rival=rival).proposed
    assert {PLAN.plan.identity(), rival.plan.identity()} == set(joined.replaces)


def test_the_last_token_that_may_submit_is_revoked_only_if_that_is_accepted():
    tokens = {role.value: ApiToken.of(role.value, role) for role in Role}
    plan = SignedPlan.sign(successor(draft_of(PLAN.plan)._replace(tokens=tokens), []), KEY)

    def risks_of_keeping(*names):
        draft = draft_of(plan.plan)._replace(tokens={name: tokens[name] for name in names})
        return [
            each.risk for each in review(draft, Rollout(plan), lambda *_: "", ["site-stopped"]).objections
        ]

    assert risks_of_keeping() == risks_of_keeping("read") == ["no-token"]
    assert risks_of_keeping("submit") == risks_of_keeping("operate") == []


def test_a_robot_s_parcel_is_looked_for_at_removed_stations_too_and_in_every_open_state():
    shrunk, asked = signed(PLAN, **SIX | {"induct_5": False}), []
    rollout = Rollout(shrunk)
    for node in shrunk.plan.existing(Kind.INDUCT, Kind.EJECT):
        rollout.answer(transfer.encode(transfer.stamp_of(shrunk, node, is_reply=True)), print)
    review(with_new_radio_key(shrunk.plan, [0]), rollout, lambda *question: asked.append(question), ())
    ((inducts, states, _),) = asked
    assert id_of("induct-5") in inducts and "waiting" in states


def test_a_parcel_that_requires_nothing_still_needs_one_robot():
    """Bug 1596."""
    robots = list(PLAN.plan.existing(Kind.ROBOT))
    for leaving, objected in ((robots[1:], False), (robots, True)):
        assert ("no-robot" in risks(with_new_radio_key(PLAN.plan, leaving), range(6), task="P")) == objected
