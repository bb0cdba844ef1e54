"""The person at a blind stand with real parcels, who does what the runbook says and sees only the stand."""

import random
from datetime import UTC, datetime
from typing import Any

from audit.site.clients import ENDED, NEEDS_STAMP, UNKNOWN, Parcel, Writer, send
from audit.site.hall import Hall
from audit.site.warehouse import Warehouse


class StandWorker:
    def __init__(
        self, warehouse: Warehouse, hall: Hall, station: str, slips: float = 0.0, gap_s: float = 1.0
    ) -> None:
        """`slips` is the share of parcels that are put in the wrong place, ahead of the last one."""
        self._warehouse, self._site, self._hall, self._station = warehouse, warehouse.site, hall, station
        self._stand, self._writer = hall.stands[station], Writer(warehouse)
        self._dice: random.Random = warehouse.fork()
        self._slips, self._gap_s = slips, gap_s
        self._placed: list[Parcel] = []
        self._perhaps_ended: set[int] = set()  # stops whose true word got no answer, and may yet act

    def work(self) -> None:
        while not self._warehouse.over.wait(self._gap_s * self._dice.uniform(0.5, 2)):
            if stop := send(self._site, self._station, "GET", "/v1/station", timeout=1)[1].get("stand_stop"):
                self._put_in_order(stop)
            elif self._warehouse.quiet.is_set():
                continue
            elif len(self._stand) < 4:
                self._add()
            elif self._dice.random() < 0.1:
                self._cancel(self._dice.choice(self._placed[-4:]))

    def jump_the_line(self) -> None:
        """Saves a parcel, and puts it in front of all the others."""
        self._add(at_the_front=True)

    def _add(self, at_the_front: bool = False) -> None:
        eject, now = self._dice.choice(self._site.nodes("eject")), datetime.now(UTC).isoformat()
        parcel = self._warehouse.parcel(self._station, eject, scanned_at=now)
        with self._hall.lock:
            self._stand.append(parcel)
        while self._writer.submit(parcel) in (*UNKNOWN, *NEEDS_STAMP):
            pass
        if not parcel.saved:
            self._take_off(parcel.barcode)
            return
        with self._hall.lock:
            self._placed.append(parcel)
            is_last_of_several = len(self._stand) > 1 and self._stand[-1] is parcel
            if at_the_front and self._stand[-1:] == [parcel]:
                self._stand.insert(0, self._stand.pop())
                self._site.record.add("misplaced", tasks=[one.name for one in self._stand])
            elif is_last_of_several and self._dice.random() < self._slips:
                self._stand[-2:] = parcel, self._stand[-2]
                self._site.record.add("misplaced", tasks=[one.name for one in self._stand[-2:]])

    def _cancel(self, parcel: Parcel) -> None:
        if self._writer.insist(parcel.cancel()) == 200 and self._dice.random() < 0.5:
            self._take_off(parcel.barcode)

    def _take_off(self, *barcodes: str) -> None:
        with self._hall.lock:
            self._stand[:] = [one for one in self._stand if one.barcode not in barcodes]

    def _put_in_order(self, stop: dict[str, Any]) -> None:
        site, began = self._site, self._site.now()
        self._warehouse.over.wait(self._dice.uniform(0, 5))  # the walk to the stand
        self._take_off(*stop["after"])
        if stop["stop"] not in self._perhaps_ended:
            self._slip_up(stop["stop"])
            site.record.add("stand_stopped", t0=began, station=self._station, **stop)
        head = self._stand[:1]
        word = ["--head", head[0].barcode] if head else ["--empty"]
        status, text = site.command("stand", self._station, "--stop", stop["stop"], *word, "--patience", 2)
        if status == 1:
            self._do_as_told(head, text)
        elif status != 0:
            self._perhaps_ended.add(stop["stop"])

    def _slip_up(self, stop: int) -> None:
        """Names a barcode that has no task, or the right parcel for another stop."""
        head = next((one.barcode for one in self._stand), None)
        word = self._dice.choice(
            [{"stop": stop, "head": "no such parcel"}, {"stop": stop + 99, "head": head}]
        )
        request = {"station": self._station, "method": "POST", "path": "/v1/station/head", "body": word}
        self._writer.insist(request | {"op": "probe", "promise": "G3", "expect": [409, 412, 503]}, 1)

    def _do_as_told(self, head: list[Parcel], refusal: str) -> None:
        if head and self._warehouse.read(head[0])[1].get("state") in ENDED:
            self._take_off(head[0].barcode)
        elif expected := [one for one in self._placed if one.barcode in refusal and one not in head]:
            with self._hall.lock:
                is_there = expected[0] in self._stand
                self._stand.sort(key=lambda one: one is not expected[0])
            if not is_there:
                self._site.record.add("missing", task=expected[0].name, text=refusal)
                self._writer.insist(expected[0].cancel())
