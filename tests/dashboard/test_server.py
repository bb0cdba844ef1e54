"""What the page is told, without a browser."""

import asyncio
from pathlib import Path
from typing import Any

import httpx

from skerry_testbed.checker import judge
from skerry_testbed.dashboard.history_tail import Tail
from skerry_testbed.dashboard.playback import Playback
from skerry_testbed.dashboard.server import RunView, application
from skerry_testbed.history import FileWriter, read_history
from skerry_testbed.history.events import (
    Ack,
    BayCells,
    Chute,
    Down,
    Drain,
    End,
    Flat,
    Groups,
    Layout,
    Note,
    OutcomeRead,
    Positions,
    Setup,
    Tow,
    Up,
)
from tests.checker.story import EJECT, INDUCT, Story


def story() -> Story:
    """Parcel a is delivered. Robot 1 crashes with parcel b, which turns overdue and then undeliverable."""
    story = Story().add(Setup("tiny", 1, "auction", "sim", 3, ["E...", "...S"], t=0))
    story.delivered("a").picked_up("b", t=2, robot=1).add(Down(1, "crash", t=7))
    story.add(Groups.of([[2], [0, INDUCT]], t=7), Note(INDUCT, "overdue", {"task": "b"}, t=60))
    for t in range(200):
        positions = Positions.of([0, 1, 2], [0, min(t, 6), 2], [False, t > 5, False])
        positions.t = t
        story.add(positions)
    return story.add(OutcomeRead("b", "undeliverable", "carrier_lost", t=100))


def ask(run: Path, *paths: str) -> list[Any]:
    async def answers() -> list[Any]:
        transport = httpx.ASGITransport(application(RunView(run)))
        async with httpx.AsyncClient(transport=transport, base_url="http://dashboard") as client:
            return [(await client.request(*path.split())).json() for path in paths]

    return asyncio.run(answers())


def test_a_frame_shows_its_own_time(tmp_path: Path) -> None:
    early, late = (
        a["frame"] for a in ask(story().save(tmp_path), "GET /api/frame?t=4.5", "GET /api/frame?t=20")
    )
    assert (early["t"], early["queues"], early["longest_wait_s"], early["delivered"]) == (4, [2], 3, 0)
    assert (late["queues"], late["wait_p50_s"], late["delivered"]) == ([0], 4, 1)
    assert (late["island_sizes"], late["islands"][1], late["down"]) == ([1, 1], -1, {"robot-1": "crash"})


def test_a_towed_robot_is_off_the_floor_until_it_recovers(tmp_path: Path) -> None:
    told = story().add(Layout({INDUCT: BayCells([0], [1, 2])}, [], ["E==<"], t=0), Tow(1, t=20), Up(1, t=40))
    run = told.add(Flat(2, t=5), Tow(2, t=25), Down(2, "crash", t=26), Up(2, t=35)).save(tmp_path)
    towed, back = (answer["frame"] for answer in ask(run, "GET /api/frame?t=30", "GET /api/frame?t=50"))
    assert (towed["cells"], towed["down"]) == ([0, -1, -1], {"robot-1": "towed", "robot-2": "towed"})
    assert (back["cells"], back["down"]) == ([0, 6, -1], {"robot-2": "towed"})
    layout = RunView(run).layout()
    assert (layout.solid, layout.berths, layout.lines, layout.layout) == (True, [0], [1, 2], ["E==<"])


def test_full_and_drained_chutes_are_shown_while_they_are_so(tmp_path: Path) -> None:
    run = story().add(Chute(EJECT, True, t=20), Drain(EJECT, True, t=25), Chute(EJECT, False, t=40))
    frames = ask(run.save(tmp_path), *(f"GET /api/frame?t={t}" for t in (10, 30, 50)))
    states = [{name: view["state"] for name, view in one["frame"]["chutes"].items()} for one in frames]
    assert states == [{}, {"eject-0": "full and drained"}, {"eject-0": "drained"}]


def test_a_parcel_in_trouble_is_listed_with_its_last_place(tmp_path: Path) -> None:
    answers = ask(story().save(tmp_path), *(f"GET /api/status?t={t}" for t in (50, 70, 110)))
    none, (overdue,), (lost,) = (answer["troubles"] for answer in answers)
    assert not none
    assert (overdue["overdue"], overdue["robot"], overdue["last_seen"]) == (True, "robot-1", {"x": 2, "y": 1})
    assert (lost["state"], lost["reason"]) == ("undeliverable", "carrier_lost")


def test_a_parcel_s_story(tmp_path: Path) -> None:
    (told,) = ask(story().save(tmp_path), "GET /api/parcel?id=a&t=3")
    assert told["standing"]["state"] == "claimed"
    assert [step["text"] for step in told["steps"]] == [
        "submitted to induct-0, for eject-0",
        "claimed by robot-0",
        "picked up by robot-0 after 4.0 s",
        "dropped at eject-0",
        "the client read: delivered",
    ]


def test_bad_requests_and_buttons_without_a_fleet(tmp_path: Path) -> None:
    answers = ask(story().save(tmp_path), "GET /api/frame?t=x", "GET /api/parcel?id=z", "POST /api/faults")
    assert [answer["status"] for answer in answers] == [422, 404, 409]


def test_the_tail_gives_each_event_once(tmp_path: Path) -> None:
    tail, writer = Tail(tmp_path), FileWriter(tmp_path, "client", lambda: 7.0)
    writer.write(Ack("early"))
    assert not tail.new_events()
    Story().without(Groups, End).save(tmp_path)
    assert len(tail.new_events()) == 2
    writer.write(Ack("late"))
    assert tail.new_events() == [Ack("late", t=7)]
    assert not tail.new_events()


def test_the_playback_forgets_finished_parcels_but_not_their_count() -> None:
    playback = Playback()
    playback.add(story().history().events)
    assert playback.forget_before(50) == ["a"]
    assert (playback.frame(199).first, playback.frame(199).delivered) == (50, 1)


def test_a_run_in_progress_is_judged_only_as_far_as_all_its_files_go(tmp_path: Path) -> None:
    Story().delivered().without(End).view(20, [0], 0).add(Ack("a", t=30)).save(tmp_path)
    assert judge(read_history(tmp_path, until=21)).kept
    assert not judge(read_history(tmp_path)).kept
