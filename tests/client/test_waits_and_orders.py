"""What `skerry status` says of waits and orders, and how it reads a large site, with scripted stations."""

from urllib.parse import parse_qs, urlsplit

from msgspec import to_builtins

from skerry.cli.site_status import hub_in_words
from skerry.client.orders import Heard, who_has_heard
from skerry.client.replies import Reply
from tests.client.test_alarms import station, status
from tests.client.test_status_poller import Hub

ROBOTS = [f"robot-{number}" for number in range(4)]
ALIVE = [*ROBOTS, "eject-0"]
PAUSE = {"orders": {"version": 2, "fleet_is_paused": True, "digest": 77}}


def at(x, waits_at=None, **more):
    wait = {"held_up": True, "waits_at": {"x": waits_at, "y": 0}} if waits_at is not None else {}
    return {"place": {"x": x, "y": 0}, **wait, **more}


def words(hub):
    return hub_in_words(to_builtins(hub.poller.status()))


def test_each_robot_that_is_held_up_is_shown_with_the_one_in_its_way():
    hub = Hub(ROBOTS)
    hub.details = dict(zip(ROBOTS, (at(10, 11), at(11, 12), at(12), at(30, 31)), strict=True))
    assert hub.at(100, ALIVE) == [], "a wait in traffic is no fault"
    assert (
        "  robot-0 waits for robot-1 at x=11, y=0\n  robot-1 waits for robot-2 at x=12, y=0\n"
        "  robot-3 waits for something that is in its way at x=31, y=0\n"
    ) in words(hub)


def test_a_line_is_blamed_on_its_head_and_not_on_a_nearer_robot_that_is_out_of_the_way():
    hub = Hub(ROBOTS)
    flat = {"activity": "flat"}
    hub.details = dict(zip(ROBOTS, (at(10, 11), at(11, 12), at(12, **flat), at(9, **flat)), strict=True))
    hub.at(100, ALIVE)
    assert "robot-2 seems to block robot-0, robot-1, at x=12" in words(hub)
    assert "robot-3 seems to block" not in words(hub)


def test_two_robots_that_wait_for_each_other_are_both_named():
    hub = Hub(ROBOTS[:2])
    stuck = {"activity": "blocked", "fault": "blocked"}
    hub.details = {"robot-0": at(10, 11, **stuck), "robot-1": at(11, 10, **stuck)}
    hub.at(100, ALIVE)
    (alarm,) = hub.poller.status().alarms
    assert [line.partition("; it ")[2] for line in alarm.details()] == [
        "waits for robot-1 at x=11, y=0",
        "waits for robot-0 at x=10, y=0",
    ]


def test_a_blocked_berth_is_to_be_cleared_and_has_no_cable():
    (alarm,) = status([station(0, fault="its berths are blocked: clear the floor", unfetched=3)]).alarms
    assert "move whatever stands in its berths" in alarm.remedy and len(alarm.effects) == 1


def test_a_pause_is_one_alarm_and_the_robots_that_lack_it_another():
    hub = Hub(ROBOTS)
    hub.overrides = {("induct-1", "/v1/robots"): PAUSE, ("induct-0", "/v1/station"): {"overdue": 2}}
    hub.details = dict.fromkeys(ROBOTS[:2], at(1, activity="paused", orders=77))
    hub.at(100, ALIVE)
    pause, unheard = hub.poller.status().alarms
    assert (pause.node, len(pause.effects)) == ("the fleet", 1)
    assert [one.node for one in unheard.causes] == ROBOTS[2:]
    hub.overrides = {
        ("induct-0", "/v1/robots"): {"orders": {"version": 4}},
        ("induct-1", "/v1/robots"): PAUSE,
    }
    assert hub.at(102, ALIVE) == [("order_unheard", robot) for robot in ROBOTS[:2]]
    assert "robot-0 has not heard the last order, and may still be paused" in words(hub)


def test_a_paused_robot_that_runs_low_is_named():
    hub = Hub(ROBOTS[:1])
    hub.overrides = {("induct-0", "/v1/robots"): PAUSE}
    hub.details = {"robot-0": at(1, activity="paused", orders=77, charge=0.04)}
    assert hub.at(100, ALIVE) == [("paused", "the fleet"), ("robot_low", "robot-0")]


def test_a_report_from_before_a_resume_does_not_count_as_having_heard_it():
    hub = Hub(ROBOTS[:2])
    hub.at(100, ALIVE)
    hub.now = 101

    def sleep(seconds):
        hub.now += seconds
        hub.heard["induct-0"]["robot-0"] = hub.now, hub.now

    assert who_has_heard(hub, None, 5, lambda: hub.now, sleep) == Heard(["robot-0"], ["robot-1"])


class FilteringHub(Hub):
    sent = 0

    def ask(self, name, method, path, *_):
        reply, query = super().ask(name, method, path), parse_qs(urlsplit(path).query)
        if not path.startswith("/v1/robots"):
            return reply
        within_s, only = float(query.get("within_s", ["inf"])[0]), int(query.get("only", ["-1"])[0], 16)
        seen = [one for one in reply.body["robots"] if one["age_s"] <= within_s]
        seen = [one for one in seen if only >> ROBOTS.index(one["name"]) & 1]
        self.sent += len(seen)
        return Reply(200, reply.body | {"robots": seen})


def test_old_sightings_are_read_only_for_robots_that_have_no_newer_one():
    hub = FilteringHub(ROBOTS)
    hub.heard["induct-1"] = dict.fromkeys(ROBOTS, (1000, 1000)) | {"robot-1": (4700, 4700)}
    hub.heard["induct-0"] = {"robot-1": (2000, 2000), "robot-2": (2000, 2000)}
    hub.at(5000, ["robot-0", "robot-3"])
    assert [robot.age_s for robot in hub.poller.status().robots] == [0, 300, 3000, 0]
    assert hub.sent == 5
