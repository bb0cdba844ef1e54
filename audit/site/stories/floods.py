"""A station gets more batches than it works on at once, and writes about more barcodes than it remembers."""

import time
from concurrent.futures import ThreadPoolExecutor

from audit.site.clients import Writer
from audit.site.station_clients import StationClients
from audit.site.stories.stage import Stage, need, story


@story()
def flood_of_batches(stage: Stage) -> None:
    """Slow syncs keep the batches waiting for their turn. The busiest station then loses its disk."""
    site, warehouse, _ = stage.open(3, queue=64)
    StationClients(warehouse).start(batchers=16, pause_s=1, cancelled=0.97)
    for disk in (None, "empty"):
        with stage.episode("crash", ["induct-0"]):
            with site.slow_disks(site.in_service(), 0.2):
                time.sleep(12)
            site.kill("induct-0")
            if disk:
                site.replace_disk("induct-0", disk)
        stage.settle()


def _write_about_others(stage: Stage, hundreds: int) -> None:
    """These are cancels of tasks that don't exist, which the record leaves out."""

    def cancel(hundred: int) -> int:
        rows = [{"id": f"other-{hundreds}-{hundred}-{n}", "attempt": 1} for n in range(100)]
        request = {"station": "induct-0", "method": "POST", "path": "/v1/batch/cancel"}
        writer = Writer(stage.warehouse)
        writer.insist({"station": "induct-0", "method": "GET", "path": "/healthz"})
        return writer.insist(request | {"body": {"tasks": rows}}, 30)

    with ThreadPoolExecutor(2) as pool:
        need(set(pool.map(cancel, range(hundreds))) == {200}, "a batch of cancels got no answer")


@story()
def late_copies_after_a_flood(stage: Stage) -> None:
    site, _, writer = stage.open(3, without=["robot"])
    for hundreds in (100, 200):
        parcels = [stage.save(writer, "induct-0") for _ in range(8)]
        late = [writer.lose(parcel.redirect("eject-1")) for parcel in parcels[:3]]
        late += [writer.lose(parcel.prioritise(5)) for parcel in parcels[3:6]]
        for parcel in parcels[:3]:
            writer.insist(parcel.redirect("eject-2"))
        for parcel in parcels[3:6]:
            writer.insist(parcel.prioritise(2))
        _write_about_others(stage, hundreds)
        for deliver in late:
            deliver()
        if hundreds == 100:
            writer.insist(parcels[6].cancel() | {"promise": "N9", "expect": [200]})
    site.start(*site.nodes("robot"))
