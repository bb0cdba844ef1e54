import pytest

from skerry.cli.task_words import tasks_in_words


@pytest.mark.parametrize(
    ("state", "eject", "words"),
    [
        ("waiting", "eject-2", "eject-2 or eject-1, overflow eject-0"),
        ("waiting", "eject-0", "its overflow eject-0 in place of eject-1 or eject-2"),
        ("delivered", "eject-0", "its overflow eject-0"),
        ("delivered", "eject-1", "eject-1"),
    ],
)
def test_an_overflow_is_named_once(state, eject, words):
    task = {
        "id": "P",
        "induct": "induct-0",
        "attempt": 1,
        "state": state,
        "eject": eject,
        "overflow": "eject-0",
    }
    task |= {"ejects": ["eject-1", "eject-2"], **dict.fromkeys(("last_seen", "reason", "robot", "overdue"))}
    assert tasks_in_words(task) == f"P (induct-0 to {words}): {state}"


def test_a_parcel_is_shown_with_the_others_on_its_robot():
    task = {"id": "B", "induct": "induct-0", "attempt": 1, "state": "picked_up", "eject": "eject-1"}
    task |= dict.fromkeys(("last_seen", "reason", "robot", "overdue"))
    stops = zip("ABC", ("delivered", "picked_up", "picked_up"), strict=True)
    task["tour"] = [
        {"id": one, "eject": f"eject-{n}", "state": state} for n, (one, state) in enumerate(stops)
    ]
    assert tasks_in_words(task).endswith(
        "parcel 2 of 3 on its robot's trip, after A for eject-0 (delivered), before C for eject-2"
    )
