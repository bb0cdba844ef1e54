"""Bugs of clients' requests that are still open."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, FakeSite
from tests.induct.test_tombstones import end
from tests.known_issues import expect, known_issue


@known_issue(1321, "a mirror with too few peers withholds final outcomes from plain reads and the stream")
@pytest.mark.parametrize("is_stream", [False, True])
def test_an_only_mirror_tells_a_final_outcome(is_stream):
    site = FakeSite(2, robots=0)
    site.run(2)
    end(site, "p")
    site.run(3)
    site.crash(HOME)
    assert site.ask(FIRST, "read", HOME, "p", attempt=1).code is StatusCode.OK
    answer = (
        site.ask(FIRST, "outcomes", 0, 9, induct=HOME) if is_stream else site.ask(FIRST, "read", HOME, "p")
    )
    expect(answer.code is StatusCode.OK, answer)
