"""A hub that sorts: clients that name several chutes and redirect late, and staff who block the chutes."""

import random
import threading
import time
from typing import Any

from audit.site.clients import NEEDS_STAMP, UNKNOWN, Parcel, Writer, drain_chute, send
from audit.site.warehouse import Warehouse

CAPABILITIES = {"oversize": range(2, 5), "chilled": range(4, 6)}
_REQUIREMENTS = (["oversize"], ["oversize"], ["chilled"], ["chilled", "oversize"])
_STAMP_EXPIRED_S = 5.0  # docs/integration.md has an operator wait so long before asking another station


def set_drain(writer: Writer, station: str, eject: str, on: bool, wait_s: float = 0, **notes: Any) -> int:
    """Returns the request's status. After a 202 it watches the drain for `wait_s`, or until it is stored."""
    status = writer.insist(drain_chute(station, eject, on) | notes)
    if status == 202:
        await_stored(writer, station, eject, wait_s)
    return status


def await_stored(writer: Writer, station: str, eject: str, seconds: float) -> None:
    site, end = writer.site, writer.site.now() + seconds
    while site.now() < end:
        answer = send(site, station, "GET", f"/v1/nodes/{eject}/drain", op="pending", node=eject)[1]
        if answer.get("pending") is False:
            return
        time.sleep(0.2)


class SortingLoad:
    def __init__(self, warehouse: Warehouse) -> None:
        self.warehouse, self.site = warehouse, warehouse.site
        self.ejects = self.site.nodes("eject")
        self._over, self._left = threading.Event(), threading.Semaphore(0)

    def start(self, writers: int = 6) -> None:
        warehouse = self.warehouse
        warehouse.start_load(writers=0, readers=1, extras=False)
        for work in (*[self._sort] * writers, self._press_buttons, self._drain, self.watch):
            warehouse.spawn(work, warehouse.fork())

    def stop(self) -> None:
        """The staff put every chute back into service."""
        self._over.set()
        for _ in range(2):
            self._left.acquire(timeout=90)

    def watch(self, dice: random.Random) -> None:
        while not self.warehouse.over.wait(0.25):
            if (station := dice.choice(self.site.in_service())) in self.site.processes:
                send(self.site, station, "GET", "/v1/ejects", op="chutes")

    def _route(self, dice: random.Random) -> dict[str, Any]:
        *ejects, spare = dice.sample(self.ejects, dice.choice([2, 2, 3, 3, 4]))
        route: dict[str, Any] = {"eject": ejects}
        route |= {"overflow": spare} if dice.random() < 0.4 else {}
        return route | (
            {"destination": dice.choice(["LEEDS", "LEEDS", "Köln 2"])} if dice.random() < 0.7 else {}
        )

    def _sort(self, dice: random.Random) -> None:
        writer = Writer(self.warehouse, stamped=dice.random() < 0.7)
        while not self._over.wait(dice.uniform(0.2, 9)):
            stations = self.site.in_service()
            station = dice.choice(stations[:1] * 4 + stations)
            for _ in range(dice.choice([1, 1, 1, 3])):
                terms: dict[str, Any] = self._route(dice) | {"priority": dice.choice([0, 0, 0, 9])}
                terms |= {"requires": dice.choice(_REQUIREMENTS)} if dice.random() < 0.25 else {}
                writer.submit(parcel := self.warehouse.parcel(station, **terms))
            if parcel.saved:
                self._change_mind(writer, dice, parcel)

    def _change_mind(self, writer: Writer, dice: random.Random, parcel: Parcel) -> None:
        if dice.random() < 0.5:
            self.warehouse.wait_for(parcel, ("picked_up", "delivered", "undeliverable"), 10)
        for _ in range(dice.choice([0, 1, 1, 2])):
            time.sleep(dice.uniform(0, dice.choice([0.1, 3])))
            more = {"requires": dice.choice([[], *_REQUIREMENTS])} if dice.random() < 0.15 else {}
            request = (
                parcel.cancel() if dice.random() < 0.15 else parcel.redirect(**self._route(dice), **more)
            )
            if dice.random() < 0.3:
                threading.Timer(dice.uniform(0, 8), writer.lose(request)).start()
            if writer.insist(request) in (*UNKNOWN, *NEEDS_STAMP):
                return

    def _press_buttons(self, dice: random.Random) -> None:
        emptied_at: dict[str, float] = {}
        while not self._over.wait(0.3):
            for eject in [eject for eject, at in emptied_at.items() if at < self.site.now()]:
                self.site.fill_chute(eject, False)
                del emptied_at[eject]
            if dice.random() < 0.05 and (eject := dice.choice(self.ejects)) not in emptied_at:
                self.site.fill_chute(eject, True)
                emptied_at[eject] = self.site.now() + dice.choice([0.5, 2, 5, 5, 12, 35])
        for eject in emptied_at:
            self.site.fill_chute(eject, False)
        self._left.release()

    def _drain(self, dice: random.Random) -> None:
        writer = Writer(self.warehouse)
        while not self._over.wait(dice.uniform(0, 6)):
            eject = dice.choice(self.ejects)
            for on in (True, False):
                while set_drain(writer, dice.choice(self.site.in_service()), eject, on, 15) not in (200, 202):
                    time.sleep(_STAMP_EXPIRED_S)
                self._over.wait(on * dice.choice([0, 3, 8, 30]))
        self._left.release()
