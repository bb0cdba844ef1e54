"""A mirror that can send but not receive keeps asking, and must not pass for one that answers."""

from math import inf

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME, FakeSite, on_time
from tests.ledger.test_generations import replicas

DEAF = HOME + 5


def test_it_is_replaced_and_gets_its_place_back_once_it_hears():
    site = FakeSite(8, robots=0)
    site.run(2)
    site.fate = lambda point: inf if point[1:3] == ("wire", DEAF) else 0.0
    site.run(35)
    assert DEAF not in replicas(site, HOME)
    assert site.submit("p") is StatusCode.SAVED
    site.fate = on_time
    site.run(10)
    assert DEAF in replicas(site, HOME)
