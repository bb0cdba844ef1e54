"""A site on virtual time whose belt tracks each parcel, as a Modbus controller does, with any set of sensors.

The belt gives whichever parcel it presents to whichever vehicle lifts. Each read is checked for truth.
"""

from math import inf
from types import SimpleNamespace

from msgspec.structs import replace

from skerry.model.task_id import barcode_of
from skerry.transfer.hardware import SENSOR_LAG_S
from tests.drivers.test_blind_hardware import BlindSite
from tests.induct.fakes import HOME

ORDERS = ("is_clear", "open", "close", "divert", "withdraws")
EVERY_SENSOR = ("is_waiting", "has_passed")


class TrackingBelt:
    """A parcel's place is also "coming", or "diverted"."""

    withdraws = True

    def __init__(self, site):
        self.site = site

    def is_clear(self):
        return self.site.opened is None

    def open(self, task, robot, token):
        self.site.opened = barcode_of(task)

    def close(self, task):
        if self.site.opened == barcode_of(task):
            self.site.opened = None

    def divert(self, task):
        if self.site.places[barcode_of(task)] in ("stand", "coming"):
            self.site.places[barcode_of(task)] = "diverted"

    def is_waiting(self, task):
        return None if self.site.has_lost_track else self.site.places[barcode_of(task)] == "stand"

    def has_passed(self, task):
        has_left = self.site.places[barcode_of(task)] not in ("stand", "coming", "diverted")
        return has_left and not self.site.has_lost_track


class TrackingSite(BlindSite):
    opened, has_lost_track = None, False

    def __init__(self, monkeypatch, sensors=EVERY_SENSOR, *, load_sensor=False, counts=False, **more):
        def driver(site, station):
            return SimpleNamespace(**{one: getattr(TrackingBelt(site), one) for one in (*ORDERS, *sensors)})

        self._has_load_sensor = load_sensor
        super().__init__(monkeypatch, driver, counts, **more)

    def start(self, node):
        self.sensor = self._has_load_sensor
        super().start(node)

    @property
    def presented(self):
        return self.opened if self.opened and self.places[self.opened] == "stand" else None

    @presented.setter
    def presented(self, _):
        """A parcel that has left is not presented."""

    def show_loads_late(self, robot, by_s):
        """That vehicle's sensor lags, and says nothing while it sees no load."""
        vehicle, readings = self.vehicles[robot], [(-inf, None)]

        def pursue(aim, now):
            pose = type(vehicle).pursue(vehicle, aim, now)
            if pose.loaded != readings[-1][1]:
                readings.append((self.now, pose.loaded))
            loaded = [loaded for at, loaded in readings if at <= self.now - by_s][-1]
            return replace(pose, loaded=loaded or None, load_id="", load_lag_s=SENSOR_LAG_S)

        vehicle.pursue = pursue

    def list_picks(self, robot):
        """That vehicle's driver says which picks it has finished."""
        vehicle = self.vehicles[robot]

        def pursue(aim, now):
            return replace(type(vehicle).pursue(vehicle, aim, now), finished_picks=tuple(vehicle.lifted))

        vehicle.pursue = pursue

    def submit_early(self, parcel, by_s):
        self.places[parcel] = "coming"
        self.at(self.now + by_s, lambda: self.places.update({parcel: "stand"}))
        self.submit(parcel)

    @property
    def lifts(self):
        return sum(len(vehicle.lifted) for vehicle in self.vehicles.values())

    def has_ended(self, parcel):
        rows = self.nodes[HOME]._own.ledger.committed.values() if HOME in self.nodes else ()
        return any(barcode_of(row.task) == parcel and not row.open for row in rows)
