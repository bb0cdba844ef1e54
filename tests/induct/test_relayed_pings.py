"""One bad link does not make a working station look dead. Bug 1341."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME
from tests.induct.test_evacuation import with_parcels


@pytest.mark.parametrize("inducts", [4, 6, 9])
@pytest.mark.parametrize("verb", ["retire", "evacuate"])
def test_a_station_that_others_can_reach_is_neither_retired_nor_evacuated(verb, inducts):
    site = with_parcels("p", inducts=inducts)
    site.parted = {frozenset((HOME, FIRST))}
    site.run(5)
    refusal = site.ask(FIRST, verb, HOME)
    assert refusal.code is StatusCode.CONFLICT and "is alive" in refusal.detail
    site.run(5)
    assert site.outcome("p") == "waiting"
