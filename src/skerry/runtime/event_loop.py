"""The loop of a robot or an eject station: wait, hand over what came, step.

A frame that the node does not sleep through wakes it at once. The radio is then left out of the wait for a
moment, or for the nap that the node asks for, so a storm does not cost a step for each frame. Every step gets
all the frames that have arrived. Hundreds of these loops may share a machine, which is why this is a bare
`poll` and not asyncio.
"""

from collections.abc import Callable, Sequence
from typing import Any, NamedTuple, NoReturn

from skerry.model.ports import Node
from skerry.runtime.drivers.interfaces import Clock, Inbox, RadioInbox
from skerry.runtime.poller import Poller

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
    feeds_of = by_descriptor(feeds)
    groups, radios = list(feeds_of.values()), int(radio is not None)
    poller = Poller([radio.fileno(), *feeds_of] if radio else list(feeds_of))
    # Each lookup of a method would touch cold memory.
    step = node.step
    drain, rest_after = (radio.drain, radio.rest_s) if radio else (tuple, None)

    rest_until = now = clock()
    wake = step(now, _NO_FRAMES)
    while True:
        now = clock()
        rests = now < rest_until
        wait_s = (rest_until if rests and rest_until < wake else wake) - now
        ready = poller.wait(radios if rests else 0, max(0.0, min(wait_s, _LONGEST_WAIT_S)))
        woken, fed = ready & radios > 0, False
        for place in range(len(groups) if ready > radios else 0):
            if ready >> radios + place & 1:
                for inbox, take in groups[place]:
                    for item in inbox.drain():
                        take(item, clock())
                        fed = True
        if not (woken or fed or float(clock()) >= wake):
            continue
        frames = drain()
        now = clock()  # a frame that was sent after `now` would push the fleet's logical clock ahead
        wake = step(now, frames)
        if rest_after is not None and (rest_s := rest_after(woken, wake - now)):
            rest_until = now + rest_s
