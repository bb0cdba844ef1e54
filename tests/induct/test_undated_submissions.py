"""A station that has forgotten tasks refuses a submission with no date, and warns of that long before."""

import pytest

from skerry.api_schema import Station
from skerry.cli.site_status import _lines
from skerry.client import HubStatus
from skerry.client.causes import alarms_of
from skerry.client.site_problems import problems_of
from skerry.ledger.tombstones import PER_PAGE, Tombstone
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.tasks import BARE, StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, UNIX_S, FakeSite
from tests.induct.test_late_copies import stamp
from tests.induct.test_tombstones import overwrite_tombstones, write_tombstones

NEW = TaskRequest("new", EJECT)


@pytest.fixture
def forgetful(monkeypatch):
    site = FakeSite(robots=0)
    site.run(1)
    for _ in range(2):  # the ring has a page to spare
        overwrite_tombstones(site, monkeypatch)
    site.run(60)
    return site


def test_the_refusal_names_the_field_and_plain_curl_can_then_correct_the_request(forgetful):
    answer = forgetful.ask(HOME, "submit", NEW, stamp=BARE)
    assert answer.code is StatusCode.INVALID and answer.detail.startswith("scanned_at: ")
    dated = forgetful.ask(HOME, "submit", NEW, stamp=BARE, scanned_at=UNIX_S + forgetful.now)
    assert dated.code is StatusCode.SAVED
    assert forgetful.ask(HOME, "submit", NEW, stamp=BARE).code is StatusCode.OK, "this task has a row"


def test_a_parcel_that_the_scanner_shows_with_no_task_needs_no_date(forgetful):
    forgetful.hardware[HOME].unlisted = lambda: {"new"}
    assert forgetful.submit("other") is StatusCode.INVALID
    assert forgetful.submit("new") is StatusCode.SAVED


def test_a_late_copy_of_a_refused_submission_is_not_saved_when_its_parcel_comes(forgetful):
    first = stamp(forgetful)
    assert forgetful.ask(HOME, "submit", NEW, stamp=first).code is StatusCode.INVALID
    forgetful.hardware[HOME].unlisted = lambda: {"new"}
    assert forgetful.ask(HOME, "submit", NEW, stamp=first).code is StatusCode.STALE
    assert forgetful.ask(HOME, "submit", NEW, stamp=BARE).code is StatusCode.NEEDS_STAMP


def test_a_station_remembers_an_undated_submission_for_a_day():
    site = FakeSite(robots=0)
    assert site.ask(HOME, "submit", NEW, scanned_at=UNIX_S).code is StatusCode.SAVED
    assert not site.get(HOME, "health").gets_undated
    assert site.submit("undated") is StatusCode.SAVED
    site.restart(HOME, "empty")
    site.run(5)
    for site.wall_error_s in (0, 86_000, 87_000):
        assert site.get(HOME, "health").gets_undated == (site.wall_error_s < 86_400)


def test_one_wrong_date_does_not_end_the_warnings():
    """Bug 4082."""
    site = FakeSite(robots=0)
    for number, site.wall_error_s in enumerate((365 * 86_400, 0, 2 * 86_400, 0)):
        assert not site.get(HOME, "health").gets_undated
        assert site.submit(f"undated-{number}") is StatusCode.SAVED
        site.restart(HOME)
        assert site.get(HOME, "health").gets_undated


def test_a_station_counts_towards_the_time_at_which_it_refuses(monkeypatch):
    monkeypatch.setattr("skerry.ledger.tombstones.TOMBSTONES_KEPT", 3 * PER_PAGE)
    site, seen = FakeSite(robots=0), []
    site.run(1)
    for page in range(5):
        barcodes = (f"{page}-{number}" for number in range(PER_PAGE))
        write_tombstones(site, [Tombstone(one, 1, OutcomeKind.DELIVERED, EJECT) for one in barcodes])
        seen.append((site.get(HOME, "health").forgetting, site.submit(f"p{page}") is StatusCode.SAVED))
    assert seen == [(0, True), (0.25, True), (0.5, True), (0.75, True), (1, False)]


@pytest.mark.parametrize(
    ("gets_undated", "forgetting", "begins"),
    [
        (False, 1, None),
        (True, 0.49, "note: induct-0 has"),
        (True, 0.5, "  induct-0 has"),
        (True, 1, "  induct-0 ref"),
    ],
)
def test_the_status_has_a_note_and_from_half_of_the_time_a_problem(gets_undated, forgetting, begins):
    station = Station(
        name="induct-0", phase="serving", ready=True, gets_undated=gets_undated, forgetting=forgetting
    )
    problems = problems_of([station], [], [])
    lines = list(
        _lines(HubStatus([station], [], [], problems, alarms=alarms_of(problems, [station], [], [], {})))
    )
    about_dates = [line for line in lines if "scanned_at" in line]
    assert [line.startswith(begins) for line in about_dates] == [True] * gets_undated
    assert ("\nNothing is wrong." in lines) == (not gets_undated or forgetting < 0.5)
