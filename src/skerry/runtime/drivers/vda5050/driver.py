"""The vehicle driver `vda5050`."""

from contextlib import closing

from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.plugins import Driver, Place
from skerry.runtime.drivers.vda5050.mqtt import connect


def _open(vehicle: Vda5050, place: Place) -> object:
    assert place.deck_file
    return closing(connect(place.context, vehicle, place.wake, place.deck_file, may_move=place.may_move))


DRIVER = Driver(Vda5050, _open, takes_orders=True)
