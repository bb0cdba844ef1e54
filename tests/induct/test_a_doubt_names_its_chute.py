"""A task that ends `unconfirmed` names the chute in which a person has to look for its parcel."""

import pytest

from tests.induct.chute_site import FAR, NEAR, ChuteSite
from tests.induct.fake_site import FIRST, HOME
from tests.known_issues import expect


@pytest.mark.parametrize("sent_on", [False, True])
def test_it_names_the_chute_that_had_a_permit_and_lost_its_disk(sent_on):
    site = ChuteSite()
    site.hold_with_a_permit("p", NEAR, FAR)
    if sent_on:  # the write of a mirror that had not yet heard of the permit
        site.call(FIRST, lambda node, _: node._held[HOME].ledger.write(site.row(FIRST).bound_for(FAR, NEAR)))
    site.crash(0)
    site.crash(NEAR, "empty", for_s=5)
    site.run(800)
    assert (site.outcome("p"), site.row().holders) == ("unconfirmed", {NEAR})
    expect(site.bound_for("p") == NEAR, "it names a chute that never had a permit")
