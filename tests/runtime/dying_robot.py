"""`skerry robot`, which kills itself once at each step of its transfers, from its second pick on.

A step is a write of the deck's file that gives a hold, or begins or ends a lift. The robot dies "before" or
"after" it, and notes it in `steps.txt`.
"""

import os
import signal
import sys
from pathlib import Path

from skerry.cli import main
from skerry.transfer.deck import DeckFile

WHEN, NODE_FILE = sys.argv[1:]
STEPS = Path(NODE_FILE).with_name("steps.txt")
write = DeckFile.write


def step_of(deck):
    doing = deck.lift.action if deck.lift else "hold" if len(deck.holds) > len(deck.used_holds) else "idle"
    return f"{len(deck.used_holds)} lifts, {len(deck.labels)} aboard, {doing}"


def write_or_die(file, deck):
    step, kept = step_of(deck), deck if WHEN == "after" else file.deck
    is_fatal = len(kept.used_holds) >= 2 and step not in STEPS.read_text().splitlines()
    is_written = (WHEN == "after" or not is_fatal) and write(file, deck)
    if is_fatal:
        with STEPS.open("a") as steps:
            print(step, file=steps)
        os.kill(os.getpid(), signal.SIGKILL)
    return is_written


STEPS.touch()
DeckFile.write = write_or_die
sys.argv[1:] = ["robot", NODE_FILE]
main()
