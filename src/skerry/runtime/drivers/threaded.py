"""Runs a belt's or a chute's driver in a thread of its own, so that it may wait, fail or hang.

The station's *orders* queue up, and are carried out in turn. One that fails is repeated until it works.
The station's *questions* are answered from the last *reading*, in which the thread asked the driver all of
them. No transfer begins unless that is recent, and was taken after the last order about its parcel. So while
a driver fails or is stuck, no lift starts, and none that is under way counts as done.

One order names no parcel: the diversion of an unknown one at the belt's head. Later it could hit another
parcel, so it is never repeated, and lapses with the reading on which it rests. The station orders it again if
that parcel stays.

A driver has only those methods of `Conveyor` and `FullSensor` that its hardware can serve.
"""

import logging
import threading
from collections import Counter, deque
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from math import inf
from typing import Any, NamedTuple

import msgspec

from skerry.model.node_names import NodeId
from skerry.model.ports import FAULT_CHARS, TRANSFER_POLL_S, UNKNOWN_PARCEL, Label
from skerry.runtime.drivers.interfaces import Clock, node_clock
from skerry.transfer.hardware import SLIDE_S, STALE_S, Monitor, Profile

log = logging.getLogger(__name__)

_SLOW_GATE_S = 15.0  # a chute may take so long over its orders before it counts as stuck
_IDLE_POLL_S = 0.2
_ORDERS_S = 0.2  # between two readings

QUESTIONS: Mapping[str, tuple[Any, object]] = {
    "is_clear": (bool, True),
    "is_full": (bool, False),
    "can_tell": (bool, True),
    "has_passed": (bool | None, None),
    "is_waiting": (bool | None, None),
    "scan": (tuple[Label, ...], None),
    "scan_head": (tuple[Label, ...], None),
}
"""The type of each one's answer, and the answer of a driver that lacks it."""


def ask(driver: object, question: str, *about: str) -> Any:
    shape, otherwise = QUESTIONS[question]
    if (method := getattr(driver, question, None)) is None:
        return otherwise
    answer = method(*about)
    try:
        return msgspec.convert(answer, shape)
    except msgspec.ValidationError as error:
        raise TypeError(f"{question} gave {answer!r}: {error}") from None


def _profile_of(driver: object) -> Profile:
    """Only the driver knows whether its `close` keeps a parcel from every vehicle."""
    has = partial(hasattr, driver)
    return Profile(
        has_a_sensor=has("has_passed") or has("is_waiting"),
        withdraws=has("close") and getattr(driver, "withdraws", False) is True,
        takes_back=has("close") or has("divert"),
        diverts=has("divert"),
        lag_s=Profile().lag_s if has("is_waiting") else SLIDE_S,
    )


class _Order(NamedTuple):
    method: str
    task: str
    arguments: tuple[object, ...]


class _Reading(NamedTuple):
    at: float  # when it began
    is_clear: bool
    is_full: bool
    scan: Sequence[Label] | None
    head: Sequence[Label] | None
    can_tell: bool


_OF_A_READING = ("is_clear", "is_full", "scan", "scan_head", "can_tell")


class _Watch:
    """What is known of a parcel's transfer since its `open`."""

    has_passed: bool | None = False
    is_waiting: bool | None = None
    is_read = False
    had_passed = False  # at the first reading, so perhaps with another vehicle


class ThreadedHardware(Monitor):
    """A `Conveyor`, or a chute's `Gate`. `wake` is called, in the driver's thread, when there is news."""

    def __init__(
        self, driver: object, noun: str, wake: Callable[[], None] = lambda: None, clock: Clock = node_clock
    ) -> None:
        self.profile = _profile_of(driver)
        self._driver = driver
        self._noun = noun
        self._wake = wake
        self._clock = clock
        self._lock = threading.Lock()  # never held while the driver is called
        self._has_work = threading.Event()
        self._is_stopped = False
        self._orders: deque[_Order] = deque()  # until a reading shows what came of them
        self._done = 0  # of those
        self._ordered: Counter[str] = Counter()  # of those, by task
        self._diversions = 0  # of those
        self._unknown_until = -inf  # when the diversion of an unknown parcel lapses
        self._watches: dict[str, _Watch] = {}
        scan, head = (() if hasattr(driver, one) else None for one in ("scan", "scan_head"))
        self._reading = _Reading(-inf, False, False, scan, head, not hasattr(driver, "can_tell"))
        self._began_at = clock()
        self._error = ""

    def __enter__(self) -> "ThreadedHardware":
        threading.Thread(target=self._work, name=self._noun, daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped = True
        self._has_work.set()

    # Orders.

    def admit(self, label: Label) -> None:
        self._order("admit", label.task, label)

    def open(self, task: str, robot: NodeId, token: str) -> None:
        self._order("open", task, task, robot, token)
        with self._lock:
            self._watches[task] = _Watch()
        self._has_work.set()

    def keep_open(self, task: str, robot: NodeId) -> None:
        self._order("open", task, task, robot, "")

    def close(self, task: str) -> None:
        self.on_settled(task)

    def withdraw(self, task: str) -> None:
        self._order("close", task, task)

    def divert(self, task: str) -> None:
        if task == UNKNOWN_PARCEL.task:
            with self._lock:
                self._unknown_until = self._reading.at + STALE_S if self._is_recent() else -inf
        self._order("divert", task, task)

    def on_listed(self, labels: Iterable[Label]) -> None:
        for label in labels:
            self.admit(label)

    def on_settled(self, task: str) -> None:
        with self._lock:
            self._watches.pop(task, None)
        self._order("close", task, task)

    # Questions.

    def is_clear(self) -> bool:
        """A transfer whose `open` had to wait behind other orders would be called off, which adds to them."""
        with self._lock:
            shows_each_order = not self._orders and all(watch.is_read for watch in self._watches.values())
            return self._reading.is_clear and shows_each_order and self._is_recent()

    def is_full(self) -> bool:
        """A chute whose driver is stuck takes no parcel, so they had better go to another."""
        return self._reading.is_full or (bool(self.fault()) and not self._may_be_slow())

    def _may_be_slow(self) -> bool:
        with self._lock:
            is_busy = bool(self._orders) or not all(watch.is_read for watch in self._watches.values())
            return is_busy and not self._error and self._clock() < self._reading.at + _SLOW_GATE_S

    def has_passed(self, task: str) -> bool | None:
        watch = self._watches.get(task)
        return watch.has_passed if watch and hasattr(self._driver, "has_passed") else None

    def scan(self) -> Sequence[Label] | None:
        with self._lock:
            if (seen := self._reading.scan) is None:
                return None
            labels: dict[str, Any] = {label.task: label for label in seen}
            for order in self._orders:
                if order.method == "admit":
                    labels[order.task] = order.arguments[0]
                elif order.method == "divert":
                    labels.pop(order.task, None)
        return list(labels.values())

    def unscanned(self) -> set[str]:
        with self._lock:
            admitted = {order.task for order in self._orders if order.method == "admit"}
            return admitted - {label.task for label in self._reading.scan or ()}

    def scan_head(self) -> Sequence[Label] | None:
        with self._lock:
            head = self._reading.head
            return () if head and (self._diversions or not self._is_recent()) else head

    def age_s(self, task: str) -> float:
        with self._lock:
            watch = self._watches.get(task)
            is_read = watch is not None and watch.is_read and task not in self._ordered and not self._error
            return self._clock() - self._reading.at if is_read else inf

    def is_waiting(self, task: str) -> bool | None:
        watch = self._watches.get(task)
        return watch.is_waiting if watch else None

    def can_tell(self) -> bool:
        return self._reading.can_tell

    def backlog(self) -> int:
        return self._diversions

    def fault(self) -> str:
        if self._clock() < max(self._reading.at, self._began_at) + STALE_S:
            return ""
        return f"its {self._noun}'s driver {self._error or 'does not answer'}"[:FAULT_CHARS]

    def _is_recent(self) -> bool:
        return not self._error and self._clock() < self._reading.at + STALE_S

    def _order(self, method: str, task: str, *arguments: object) -> None:
        order = _Order(method, task, arguments)
        with self._lock:
            is_repeat = len(self._orders) > self._done and self._orders[-1] == order
            if hasattr(self._driver, method) and not is_repeat:
                self._orders.append(order)
                self._ordered[task] += 1
                self._diversions += method == "divert"
        self._has_work.set()

    # The driver's thread.

    def _work(self) -> None:
        while not self._is_stopped:
            self._has_work.clear()
            self._has_work.wait(self.take_a_turn())

    def take_a_turn(self) -> float:
        """Carries out some orders, takes a reading, and says how long to rest."""
        try:
            self._carry_out()
            self._read()
        except BaseException as error:  # even a driver's SystemExit would only end this thread
            if is_news := not self._error:
                log.warning("driver_failed", extra={"why": f"{self._noun}: {error!r}"})
            with self._lock:
                self._error = f"fails: {ascii(str(error) or type(error).__name__)[1:-1]}"
                self._unknown_until = -inf
            if is_news:
                self._wake()
            return _IDLE_POLL_S
        if self._error:
            log.info("driver_recovered")
            self._error = ""
            self._wake()
        return 0.0 if self._orders else TRANSFER_POLL_S if self._watches else _IDLE_POLL_S

    def _carry_out(self) -> None:
        until = self._clock() + _ORDERS_S
        while self._done < len(self._orders) and self._clock() < until and not self._is_stopped:
            order = self._orders[self._done]
            if order.task != UNKNOWN_PARCEL.task or self._still_shows_the_unknown():
                getattr(self._driver, order.method)(*order.arguments)
            self._done += 1

    def _still_shows_the_unknown(self) -> bool:
        return self._clock() < self._unknown_until and UNKNOWN_PARCEL in (self._reading.head or ())

    def _read(self) -> None:
        driver, at = self._driver, self._clock()
        with self._lock:
            undone = self._ordered - Counter(self._orders[one].task for one in range(self._done))
            watches = {task: watch for task, watch in self._watches.items() if task not in undone}
        seen = {task: (ask(driver, "is_waiting", task), ask(driver, "has_passed", task)) for task in watches}
        reading = _Reading(at, *(ask(driver, one) for one in _OF_A_READING))
        with self._lock:
            is_news = self._done > 0 or reading[1:] != self._reading[1:]
            self._reading = reading
            self._forget_done_orders()
            for task, (is_waiting, has_passed) in seen.items():
                watch = watches[task]
                is_waiting = False if has_passed else is_waiting
                if reading.scan is not None and is_waiting is None:
                    is_scanned = any(label.task == task for label in reading.scan)
                    is_waiting = (is_scanned and has_passed is False) or None  # a scanner may miss a parcel
                watch.had_passed |= bool(has_passed) and not watch.is_read
                has_passed = None if watch.had_passed else has_passed
                shown = False if watch.had_passed else is_waiting, has_passed
                is_news |= not watch.is_read or shown != (watch.is_waiting, watch.has_passed)
                watch.is_waiting, watch.has_passed = shown
                watch.is_read = True
        if is_news:
            self._wake()

    def _forget_done_orders(self) -> None:
        for _ in range(self._done):
            order = self._orders.popleft()
            self._diversions -= order.method == "divert"
            self._ordered[order.task] -= 1
            if not self._ordered[order.task]:
                del self._ordered[order.task]
        self._done = 0
