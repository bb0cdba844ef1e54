"""The loop of a robot or an eject station: wait, hand over what came, step.

An urgent frame wakes a quiet node at once. After a step that had some, the radio is left out of the wait for
its `rest_s`, or for the nap that the node asks for, so a storm does not cost a step for each frame.
Background frames are never waited for: they are collected just before each step. Hundreds of these loops may
share a machine, which is why this is a bare `poll` and not asyncio.
"""

import select
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, NoReturn

from skerry.model.ports import Node
from skerry.runtime.drivers.interfaces import Clock, Inbox, RadioInbox

LONGEST_WAIT_S = 60.0
_NO_FRAMES: Sequence[bytes] = ()


class Feed(NamedTuple):
    """An inbox, and the node's method that takes each of its items with the time."""

    inbox: Inbox[Any]
    take: Callable[[Any, float], None]


def by_descriptor(feeds: Sequence[Feed]) -> dict[int, list[Feed]]:
    sharing: dict[int, list[Feed]] = {}
    for feed in feeds:
        sharing.setdefault(feed.inbox.fileno(), []).append(feed)
    return sharing


def run_loop(node: Node, radio: RadioInbox | None, feeds: Sequence[Feed], clock: Clock) -> NoReturn:
    listening, resting = select.poll(), select.poll()
    feeds_of = by_descriptor(feeds)
    for fd in feeds_of:
        listening.register(fd, select.POLLIN)
        resting.register(fd, select.POLLIN)
    radio_fd = -1
    if radio is not None:
        radio_fd = radio.fileno()
        listening.register(radio_fd, select.POLLIN)
    hear = tuple if radio is None else radio.drain
    overhear = tuple if radio is None else radio.drain_background
    rest_s = 0.0 if radio is None else radio.rest_s
    take_nap_s = float if radio is None else radio.take_nap_s
    step = node.step

    rest_until = 0.0
    rests = False
    wake = step(clock(), _NO_FRAMES)
    while True:
        wait_s = (rest_until if rests and rest_until < wake else wake) - clock()
        wait_ms = 0.0 if wait_s < 0 else 1000 * (wait_s if wait_s < LONGEST_WAIT_S else LONGEST_WAIT_S)
        ready = (resting if rests else listening).poll(wait_ms)
        frames = _NO_FRAMES
        fed = False
        for fd, _ in ready:
            if fd == radio_fd and not rests:
                frames = hear()
            if fd in feeds_of:
                for inbox, take in feeds_of[fd]:
                    for item in inbox.drain():
                        take(item, clock())
                        fed = True
        now = clock()
        if rests and now >= rest_until:
            # Where there were frames a moment ago there are likely more, so don't spend a poll on asking.
            rests = False
            frames = hear()
        if frames and rest_s:
            rests, rest_until = True, now + rest_s
        if frames or fed or now >= wake:
            if background := overhear():
                frames = [*background, *frames]
            wake = step(now, frames)
            if nap_s := take_nap_s():
                rests, rest_until = True, now + nap_s
