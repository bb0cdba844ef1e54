"""The printed history lets an outside program check the promises."""

import json

from skerry.model.node_names import NOBODY
from skerry_testbed.history.events import Agreed, Handover
from skerry_testbed.history.json_lines import lines
from tests.checker.story import INDUCT, Story


def test_a_handover_is_shown_while_its_station_still_names_the_robot():
    story = Story().saved().view(1, [INDUCT], 0).add(Agreed("a", 0, INDUCT, t=2), Agreed("a", 0, INDUCT, t=5))
    story.view(5.01, [INDUCT], NOBODY).add(Handover("a", 0, "token", lift_s=3, t=8.5))
    printed = [line for line in map(json.loads, lines(story.history())) if line["ev"] in ("view", "handover")]
    named, handover, closed = printed[-3:]
    assert (named["claimant"], handover["robot"], closed["claimant"]) == ("robot-0", "robot-0", None)
    assert (handover["t"], handover["lift_after_s"], handover["lift_s"]) == (5, 0.5, 3)
