"""Parcels with near cutoffs, on belts that can present any parcel."""

import time
from datetime import UTC, datetime, timedelta

from audit.site.clients import Parcel, Writer
from audit.site.stories.stage import Stage, need, read_everywhere, story

_SPARE_S, _TOO_LATE_S = 7200, -60


def _save(stage: Stage, writer: Writer, station: str, cutoff_in_s: float | None) -> Parcel:
    """Waits for a place on the belt."""
    while True:
        cutoff = cutoff_in_s and (datetime.now(UTC) + timedelta(seconds=cutoff_in_s)).isoformat()
        eject = stage.dice.choice(stage.site.nodes("eject"))
        parcel = stage.warehouse.parcel(station, eject, cutoff=cutoff)
        if (status := writer.submit(parcel, 20)) != 429:
            need(status in (200, 201), f"{station} saved no task")
            return parcel
        time.sleep(0.5)


@story()
def urgent_parcels_overtake(stage: Stage) -> None:
    """Urgent parcels come last onto full belts. One station then loses its disk, and one restarts."""
    site, warehouse, writer = stage.open(3, without=["robot"], queue=12)
    stations, plain = site.in_service(), [None, _SPARE_S, _TOO_LATE_S]
    for cutoff_in_s in (*plain * 3, 200, 170, 185):
        for station in stations:
            read_everywhere(stage, _save(stage, writer, station, cutoff_in_s))
    site.command("status", promise="N5", expect=[1], undone=warehouse.parcels[-1].barcode)
    with stage.episode("crash", stations[1:]):
        site.kill(*stations[1:])
        site.replace_disk(stations[1], "empty")
    stage.settle()
    with stage.episode("parcels leave by their cutoffs"):
        site.start(*site.nodes("robot"))
        warehouse.start_load(writers=0, extras=False)
        end = site.now() + stage.seconds
        while site.now() < end:
            _save(stage, writer, stage.dice.choice(stations), stage.dice.choice([*plain, 120, 200]))
        time.sleep(10)


@story()
def urgent_parcels_never_end(stage: Stage) -> None:
    """One parcel with time to spare waits on a belt that is kept full of urgent ones."""
    site, warehouse, writer = stage.open(3, without=["robot"], queue=6)
    with stage.episode("parcels leave by their cutoffs"):
        patient = _save(stage, writer, "induct-0", None)
        for count in range(76):
            if count == 5:
                site.start(*site.nodes("robot"))
            _save(stage, writer, "induct-0", 200)
        warehouse.wait_for(patient)
