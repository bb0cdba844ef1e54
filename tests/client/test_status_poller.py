"""Who is flagged, and when, with scripted stations and a clock that the test moves."""

from msgspec.structs import replace

from skerry.api_schema import Ledger, Place, Station
from skerry.client.replies import Reply
from skerry.client.site_problems import Robot, problems_of
from skerry.client.status_poller import StatusPoller


class Hub:
    """Stands in for the transport. `heard[station][node]` is when a report was made, and when it arrived."""

    def __init__(self, robots=("robot-0", "robot-1")):
        self.now = 0.0
        self.robots = list(robots)
        self.started = {"induct-0": 0.0, "induct-1": 0.0}
        self.heard = {name: {} for name in self.started}
        self.down, self.drained = set(), []
        self.details = {}
        self.overrides = {}  # fields of an answer, by station and path
        self.poller = StatusPoller(self, lambda: self.now)

    def each(self, call, names=None):
        return {name: call(name) for name in names or self.started}

    def ask(self, name, method, path, *_):
        reply = self._usual_answer(name, path)
        override = self.overrides.get((name, path.partition("?")[0]), {})
        return override if isinstance(override, Reply) else Reply(reply.status, reply.body | override)

    def _usual_answer(self, name, path):
        if name in self.down:
            return Reply(0, {"detail": "no answer"})
        heard, listening = self.heard[name], {"listening_s": self.now - self.started[name]}
        if path == "/v1/station":
            return Reply(200, {"name": name, "phase": "serving", "ready": True, "queue": 16})
        if path == "/v1/ejects":
            age_s = self.now - heard["eject-0"][1] if "eject-0" in heard else None
            ejects = [{"name": "eject-0", "age_s": age_s, "queue": 0}] if name == "induct-0" else []
            return Reply(200, listening | {"silent_after_s": 50, "ejects": ejects})
        version = str(len(self.robots))
        if path == "/v1/floor":
            floor = {"rows": ["..."], "cell_m": 1, "inducts": {}, "ejects": {"eject-0": {"x": 2, "y": 0}}}
            floor |= {"closed": [], "chargers": [], "robots": self.robots, "strategy": "", "version": version}
            return Reply(200, floor | {"queue": 16})
        robots = [
            {"name": robot, "age_s": self.now - came, "stamp": round(10 * made), "incarnation": 1}
            | {"place": {"x": 1, "y": 0}, "activity": "driving", "loaded": False, "charge": 0.5}
            | self.details.get(robot, {})
            for robot, (made, came) in heard.items()
            if robot.startswith("robot")
        ]
        rest = {"silent_after_s": 50, "floor_version": version, "robots": robots, "drained": self.drained}
        return Reply(200, listening | rest)

    def at(self, now, alive=()):
        """The problems at that time, when these nodes have just been heard by induct-0."""
        self.now = now
        self.heard["induct-0"] |= dict.fromkeys(alive, (now, now))
        self.poller.ask_all()
        return [(problem.kind, problem.node) for problem in self.poller.status().problems]


ALL = ("robot-0", "robot-1", "eject-0")


def test_a_dead_robot_and_eject_station_are_flagged_though_a_last_report_arrives_late():
    hub = Hub()
    assert hub.at(100, ALL) == []
    hub.heard["induct-1"]["robot-1"] = 105, 145
    assert hub.at(149, ["robot-0"]) == []
    assert hub.at(156, ["robot-0"]) == [("eject_silent", "eject-0"), ("robot_silent", "robot-1")]
    assert hub.at(158, ALL) == []


def test_a_silent_robot_is_not_said_to_be_dead_for_sure():
    hub = Hub()
    hub.at(100, ALL)
    hub.at(156, ["robot-0", "eject-0"])
    (problem,) = hub.poller.status().problems
    assert problem.text.startswith("has not been heard for ")
    assert problem.text.endswith("it may be dead, or at work with no report getting through")


def test_nodes_that_were_never_heard_are_a_doubt_at_first_and_then_silent():
    hub = Hub()
    assert hub.at(10, ["robot-0"]) == [("not_heard_yet", "robot-1"), ("not_heard_yet", "eject-0")]
    assert hub.at(51, ["robot-0"]) == [("eject_silent", "eject-0"), ("robot_silent", "robot-1")]
    hub.robots.append("robot-2")
    assert hub.at(200, ALL) == [("not_heard_yet", "robot-2")]
    assert hub.at(251, ALL) == [("robot_silent", "robot-2")]


def test_a_single_look_waits_for_the_first_reports_but_not_for_nodes_that_are_off():
    def look(alive):
        hub = Hub()

        def sleep(seconds):
            hub.now += seconds
            if hub.now >= 9:
                hub.heard["induct-0"] |= dict.fromkeys(alive, (hub.now, hub.now))

        return [problem.node for problem in hub.poller.ask_until_heard(sleep).problems], hub.now

    assert look(ALL) == ([], 9)
    assert look(["eject-0"]) == (["robot-0", "robot-1"], 12)
    assert look([]) == (list(ALL), 12)


def test_a_poller_that_is_cut_off_blames_the_stations_and_remembers_the_robots():
    hub = Hub()
    hub.at(100, ALL)
    hub.down = {"induct-0", "induct-1"}
    assert hub.at(400) == [("station_down", "induct-0"), ("station_down", "induct-1")]
    assert [robot.age_s for robot in hub.poller.status().robots] == [300, 300]


def test_an_eject_station_is_not_blamed_while_its_collectors_are_down():
    hub = Hub(robots=[])
    hub.at(100, ["eject-0"])
    hub.down = {"induct-0"}
    assert hub.at(400) == [("station_down", "induct-0")]
    assert not hub.poller.status().ejects[0].watched


def test_a_dead_robot_is_named_with_those_that_it_holds_up_even_if_it_is_drained():
    hub = Hub(robots=[f"robot-{number}" for number in range(4)])
    hub.details = {"robot-1": {"held_up": True}, "robot-2": {"held_up": True, "place": {"x": 40, "y": 0}}}
    hub.drained, others = ["robot-0"], [*hub.robots[1:], "eject-0"]
    assert hub.at(100, ["robot-0", *others]) == []
    assert hub.at(156, others) == [("robot_blocking", "robot-0")]
    assert hub.poller.status().problems[0].text == "seems to block robot-1, near x=1, y=0"


def test_a_robot_that_is_marked_as_switched_off_is_blamed_only_by_one_that_waits_at_its_place():
    off = Robot(name="robot-0", silent=True, drained=True, switched_off=True, age_s=99, place=Place(x=1, y=0))
    near = Robot(name="robot-1", silent=False, drained=False, age_s=1, place=Place(x=9, y=0), held_up=True)

    def blamed(*robots):
        return [problem.node for problem in problems_of([], robots, [])]

    assert blamed(off, near) == []
    assert blamed(replace(off, switched_off=False), near) == ["robot-0"]
    assert blamed(off, replace(near, waits_for="robot-0")) == ["robot-0"]


def test_a_vehicles_fault_is_named_even_if_its_robot_has_never_known_its_place():
    hub = Hub()
    hub.details = {"robot-0": {"fault": "wrong_map", "place": None}, "robot-1": {"fault": "paused"}}
    assert hub.at(100, ALL) == [("vehicle_fault", "robot-0"), ("vehicle_fault", "robot-1")]
    assert [problem.text for problem in hub.poller.status().problems] == [
        "has a vehicle on another map: check `map_id`",
        "has a vehicle that is paused; last seen at x=1, y=0",
    ]


def test_batteries_and_drained_robots():
    hub = Hub(robots=[f"robot-{number}" for number in range(4)])
    hub.details = {
        "robot-0": {"charge": 0.02},
        "robot-1": {"charge": 0.02, "activity": "charging"},
        "robot-2": {"charge": 0.0, "activity": "flat"},
    }
    hub.drained = ["robot-3"]
    assert hub.at(100, [*ALL, "robot-2"]) == [("robot_flat", "robot-2"), ("robot_low", "robot-0")]


def test_a_retired_station_is_a_problem_only_while_tasks_may_be_missing_from_its_ledger():
    def texts(has_gap):
        ledgers = (Ledger(induct="induct-1", replicas=("induct-0",), has_gap=has_gap),)
        heir = Station(name="induct-0", phase="serving", ready=True, queue=16, ledgers=ledgers)
        return [p.text for p in problems_of([heir, Station(name="induct-1", phase="retired")], [], [])]

    assert texts(False) == []
    assert ["accept the loss at induct-0 (POST" in text for text in texts(True)] == [True]


def test_so_is_one_that_has_been_removed():
    ledgers = (Ledger(induct="induct-1", replicas=("induct-0",), has_gap=True),)
    heir = Station(name="induct-0", phase="serving", ready=True, queue=16, ledgers=ledgers)
    assert [problem.node for problem in problems_of([heir], [], [])] == ["induct-1"]


def test_a_drain_hides_no_other_trouble_of_its_station():
    def kinds(phase, detail):
        station = Station(name="induct-0", phase=phase, drained=True, detail=f"{detail}; no mirror")
        return [problem.kind for problem in problems_of([station], [], [])]

    assert kinds("serving", "this station is drained") == []
    assert kinds("lost", "tasks may be missing") == kinds("serving", "no disk") == ["station_not_ready"]


def test_parcels_that_no_robot_fetches_are_a_problem() -> None:
    station = Station(name="induct-0", phase="serving", ready=True, unfetched=2)
    assert [one.text for one in problems_of([station], [], [])] == ["has 2 parcels that no robot fetches"]


def test_a_retired_station_s_old_drain_hides_no_dead_robot():
    hub = Hub()
    hub.overrides["induct-0", "/v1/station"] = {"retired": ["induct-1"]}
    hub.overrides["induct-1", "/v1/robots"] = {"drained": ["robot-1"]}
    assert hub.at(100, ["robot-0", "eject-0"]) == [("robot_silent", "robot-1")]


def chute(**state):
    free = {"name": "eject-0", "full": False, "drained": False, "pending": False, "out_of_service": False}
    return {"chutes": [free | {"blocked_s": None} | state]}


def test_nor_does_the_old_drain_of_a_station_that_is_cut_from_the_wire():
    """Bug 1666."""
    hub = Hub()
    old, new = ({"drain_versions": {"robot-1": version, "eject-0": version}} for version in (2, 4))
    hub.overrides["induct-0", "/v1/robots"] = new
    hub.overrides["induct-1", "/v1/robots"] = old | {"drained": ["robot-1"]}
    hub.overrides["induct-1", "/v1/ejects"] = chute(drained=True)
    assert hub.at(100, ["robot-0"]) == [("eject_silent", "eject-0"), ("robot_silent", "robot-1")]
    hub.overrides["induct-0", "/v1/ejects"] = chute(drained=True, pending=True)
    assert hub.at(101, ALL) == [("drain_pending", "eject-0")]
    del hub.overrides["induct-0", "/v1/robots"], hub.overrides["induct-0", "/v1/ejects"]
    assert hub.at(200, ["robot-0"]) == []  # now it is the drain that was missed


def test_a_chute_is_not_full_on_a_word_that_it_has_long_ceased_to_repeat():
    hub = Hub()
    for age_s, problems in ((4, [("chute_full", "eject-0")]), (30, [])):
        hub.overrides["induct-1", "/v1/ejects"] = chute(full=True, age_s=age_s)
        assert hub.at(100, ALL) == problems


def test_a_station_that_was_retired_before_it_ever_started_is_not_down():
    hub = Hub()
    hub.overrides["induct-0", "/v1/station"] = {"retired": ["induct-1"]}
    hub.down = {"induct-1"}
    assert hub.at(100, ALL) == []


def test_it_is_a_problem_if_nobody_could_be_checked_for_want_of_the_floor():
    hub = Hub()
    hub.overrides["induct-0", "/v1/floor"] = Reply.problem(0, "no answer")
    assert hub.at(100) == [("station_down", "induct-0")]


def test_it_is_a_problem_if_an_eject_station_reports_only_to_retired_stations():
    """Bug 577."""
    hub = Hub(robots=[])
    hub.overrides["induct-1", "/v1/station"] = {"retired": ["induct-0"]}
    assert hub.at(100, ["eject-0"]) == []
    hub.down = {"induct-0"}
    assert hub.at(200) == [("eject_silent", "eject-0")]
    assert hub.poller.status().problems[0].text.startswith("may be down")
    hub.overrides["induct-1", "/v1/ejects"] = {"ejects": [{"name": "eject-0", "age_s": 1, "queue": 0}]}
    assert hub.at(210) == []


def test_a_mirror_has_no_radio_and_so_finds_no_robot_silent():
    """Bug 1192."""
    hub = Hub()
    hub.started, hub.down = {"induct-0": 0.0, "mirror-0": 0.0}, {"induct-0"}
    hub.heard["mirror-0"] = {}
    for now in (100, 200):
        hub.at(now)
        assert [robot.silent for robot in hub.poller.status().robots] == [False, False]


def test_a_node_that_a_plan_has_just_added_is_not_silent_even_for_a_new_poller():
    """Bug 1193."""
    hub = Hub()
    hub.overrides = {(name, "/v1/robots"): {"added_s": {"robot-1": 1, "eject-0": 1}} for name in hub.started}
    assert {kind for kind, _ in hub.at(100, ["robot-0"])} == {"not_heard_yet"}
    assert {kind for kind, _ in hub.at(151, ["robot-0"])} == {"robot_silent", "eject_silent"}
