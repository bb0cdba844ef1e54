"""The loop of a robot or an eject station: wait, hand over what came, step.

A frame that the node does not sleep through wakes it at once. The radio is then left out of the wait for a
moment, or for the nap that the node asks for, so a storm does not cost a step for each frame. Every step gets
all the frames that have arrived. Hundreds of these loops may share a machine, which is why this is a bare
`poll` and not asyncio.
"""

import select
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, NoReturn

from skerry.model.ports import Node
from skerry.runtime.drivers.interfaces import Clock, Inbox, RadioInbox

LONGEST_WAIT_S = _LONGEST_WAIT_S = 60.0  # compiled, the private name is a C number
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
    is_radio_shared = radio_fd in feeds_of
    # Each lookup of a method would touch cold memory.
    step, listen, rest = node.step, listening.poll, resting.poll
    drain, rest_after = (radio.drain, radio.rest_s) if radio else (tuple, None)

    rest_until = now = clock()
    wake = step(now, _NO_FRAMES)
    while True:
        now = clock()
        rests = now < rest_until
        wait_s = (rest_until if rests and rest_until < wake else wake) - now
        wait_ms = 0.0 if wait_s < 0 else 1000 * (wait_s if wait_s < _LONGEST_WAIT_S else _LONGEST_WAIT_S)
        woken = fed = False
        for fd, _ in (rest if rests else listen)(wait_ms):
            if fd == radio_fd and not rests:
                woken = True
            if fd != radio_fd or is_radio_shared:
                for inbox, take in feeds_of[fd]:
                    for item in inbox.drain():
                        take(item, clock())
                        fed = True
        if not (woken or fed or clock() >= wake):
            continue
        frames = drain()
        now = clock()  # a frame that was sent after `now` would push the fleet's logical clock ahead
        wake = step(now, frames)
        if rest_after is not None and (rest_s := rest_after(woken, wake - now)):
            rest_until = now + rest_s
