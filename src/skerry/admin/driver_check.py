"""Tries an open driver against its port's contract (docs/drivers.md).

Each port has a generator that says what it is about to try, and then tries it. It raises if the driver fails.
Nothing moves unless `may_move`.
"""

import secrets
import select
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, TypeVar

from skerry.floors.floor import Cell
from skerry.model.node_names import Kind, kind_of
from skerry.model.ports import WIRE_MTU, Label, NodeContext
from skerry.model.task_id import NONCE_BYTES, TaskId
from skerry.runtime.drivers.threaded import ask
from skerry.transfer.hardware import STALE_S, Aim, Pose

PATIENCE_S = 30.0
_AT_ONCE_S = 0.25
_POLL_S = 0.05
_ROBOT = Kind.ROBOT + 0

_T = TypeVar("_T")


class Breach(Exception):
    """The driver has not kept its contract."""


def check_chute(driver: Any, context: NodeContext, may_move: bool) -> Iterator[str]:
    task = _new_parcel(context).task
    yield from _check_readings(driver, task)
    if not may_move:
        return
    yield "`open` can be repeated, and no parcel has passed yet"
    _order_twice(driver, "open", task, _ROBOT, "")
    _require(not ask(driver, "has_passed", task), "`has_passed` is true before any parcel came")
    if hasattr(driver, "has_passed"):
        yield f"its sensor sees a parcel: put one down the chute within {PATIENCE_S:g} s"
        _await(lambda: ask(driver, "has_passed", task) is not False, "`has_passed` stayed false")
    yield "`close` can be repeated"
    _order_twice(driver, "close", task)


def check_belt(driver: Any, context: NodeContext, may_move: bool) -> Iterator[str]:
    label = _new_parcel(context)
    yield from _check_readings(driver, label.task)
    if not may_move:
        return
    yield "`close` and `divert` ignore a parcel that it never had"
    for method in ("close", "divert"):
        _order_twice(driver, method, _new_parcel(context).task)
    yield "`admit` and `open` can be repeated: put a parcel with the barcode SKERRY-CHECK on the belt"
    _order_twice(driver, "admit", label)
    for scanner in ("scan", "scan_head"):
        if hasattr(driver, scanner):
            _await(lambda: _copies(driver, scanner, label), f"`{scanner}` never showed it")  # noqa: B023
            _require(_copies(driver, scanner, label) == 1, f"`{scanner}` shows it twice")
    _order_twice(driver, "open", label.task, _ROBOT, "")
    if hasattr(driver, "is_waiting"):
        _await(lambda: ask(driver, "is_waiting", label.task), "`is_waiting` stayed false")
    _require(not ask(driver, "has_passed", label.task), "`has_passed` is true though no vehicle came")
    yield "`close` and `divert` can be repeated, and take that parcel off"
    for method in ("close", "divert"):
        _order_twice(driver, method, label.task)
    for scanner in ("scan", "scan_head"):
        _await(lambda: not _copies(driver, scanner, label), f"`{scanner}` still shows it")  # noqa: B023
    _await(lambda: not ask(driver, "is_waiting", label.task), "`is_waiting` stayed true")
    _require(not ask(driver, "has_passed", label.task), "`has_passed` takes a diversion for a pick")


def check_vehicle(driver: Any, context: NodeContext, may_move: bool) -> Iterator[str]:
    floor = context.floor

    def reach(aim: Aim) -> Pose:
        def look() -> Pose | None:
            pose = _at_once(driver, "pursue", aim, time.monotonic())
            _require(isinstance(pose, Pose | None), f"`pursue` gave {pose!r}, and not a Pose")
            return pose if pose and pose.done else None

        return _await(look, "it gave no pose that is `done`")

    yield "it has a speed, and takes a plan"
    _require(driver.speed_m_s > 0, f"`speed_m_s` is {driver.speed_m_s!r}")
    _at_once(driver, "on_plan", context)
    yield "it stands still, and says where"
    home: Cell = (pose := reach(None)).cell
    _require(0 <= home < len(floor.reachable), f"cell {home} is not on the map")
    _require(floor.reachable[home], f"no station can be reached from {floor.place(home)}")
    _require(0 <= pose.charge <= 1, f"its charge is {pose.charge}, and not from 0 to 1")
    _require(not pose.halted, "it is halted")
    if may_move:
        yield "it drives to the next cell and back, and is `done` only there"
        next_door = next(cell for cell, steps in enumerate(floor.steps_from(home)) if steps == 1)
        for goal in (next_door, home):
            _require(reach(goal).cell == goal, f"it is `done` before it has reached {floor.place(goal)}")


def check_dock(driver: Any, context: NodeContext, may_move: bool) -> Iterator[str]:
    peer = context.floor.induct_ids[0] if kind_of(context.me) is Kind.ROBOT else _ROBOT
    yield from _check_link(driver, peer, bytes(WIRE_MTU))


def check_radio(driver: Any, mtu: int) -> Iterator[str]:
    yield from _check_link(driver, secrets.token_bytes(mtu))


def _check_link(driver: Any, *to_send: object) -> Iterator[str]:
    yield "`send` takes the longest datagram, and doesn't wait for a peer"
    with suppress(OSError):  # it counts as a loss, and the peer may be off
        _at_once(driver, "send", *to_send)
    yield "`drain` gives bytes without waiting, and not what this node has sent"
    select.select([driver], [], [], _AT_ONCE_S)
    heard = list(_at_once(driver, "drain"))
    _require(all(isinstance(one, bytes) for one in heard), f"`drain` gave {heard!r}")
    _require(to_send[-1] not in heard, "it hears itself")
    yield "`fileno` is not readable once all is drained"
    _await(lambda: not (list(driver.drain()) or select.select([driver], [], [], 0)[0]), "it stays so")


def _check_readings(driver: Any, task: str) -> Iterator[str]:
    yield "it answers each question with the right type"
    began_at = time.monotonic()
    answers = {one: ask(driver, one) for one in ("is_clear", "is_full", "scan", "scan_head")}
    about_a_stranger = [one for one in ("has_passed", "is_waiting") if ask(driver, one, task)]
    took_s = time.monotonic() - began_at
    yield f"all those answers take under {STALE_S / 3:g} s"
    _require(took_s < STALE_S / 3, f"they took {took_s:.1f} s")
    yield "it claims nothing about a parcel that it never had"
    _require(not about_a_stranger, f"`{'`, `'.join(about_a_stranger)}` is true")
    yield "it is clear, and not full"
    _require(answers["is_clear"] and not answers["is_full"], "it would move no parcel now")


def _new_parcel(context: NodeContext) -> Label:
    induct = context.me if kind_of(context.me) is Kind.INDUCT else context.floor.induct_ids[0]
    task = TaskId("SKERRY-CHECK", 1, induct, secrets.token_hex(NONCE_BYTES))
    return Label(str(task), induct, context.floor.eject_ids[0])


def _copies(driver: Any, scanner: str, label: Label) -> int:
    return sum(one.task == label.task for one in ask(driver, scanner) or ())


def _order_twice(driver: Any, method: str, *arguments: object) -> None:
    for _ in range(2 * hasattr(driver, method)):
        getattr(driver, method)(*arguments)


def _at_once(driver: Any, method: str, *arguments: object) -> Any:
    began_at = time.monotonic()
    answer = getattr(driver, method)(*arguments)
    took_s = time.monotonic() - began_at
    _require(took_s < _AT_ONCE_S, f"`{method}` took {took_s:.2f} s, and has to return at once")
    return answer


def _await(look: Callable[[], _T | None], otherwise: str) -> _T:
    give_up_at = time.monotonic() + PATIENCE_S
    while not (seen := look()):
        _require(time.monotonic() < give_up_at, otherwise)
        time.sleep(_POLL_S)
    return seen


def _require(holds: object, otherwise: str) -> None:
    if not holds:
        raise Breach(otherwise)
