"""How a parcel crosses from a belt to a vehicle, and from a vehicle to a chute.

A *transfer* is one such crossing: a *loading* or an *unloading*. Two computers take part, either may stop at
any moment, and the lift itself takes seconds. This package has both ends of the protocol that keeps them in
agreement. It fills the nodes' `Belt`, `Chute` and `Vehicle` ports, and asks of the hardware only that it
scans, moves, diverts and senses. A site and the test bed run the same code here. docs/transfers.md
explains the design.

    interlock      the signals that the two ends exchange over the dock link
    states         the states of a transfer at its station, as tables
    hardware       the ports that a conveyor, a chute and a chassis fill
    verdict        the table that says whether a parcel has moved

    station_end    asks a vehicle to hold still, orders the lift, and follows it
    belt           an induct station's list of parcels, and its loadings
    chute          an eject station's unloadings
    withdrawal     how a belt takes a loading from a vehicle, and gives its parcel another

    vehicle_end    a vehicle's answers to the signals
    deck           what a vehicle carries, and which lifts it has made, in a file
    deck_checks    whether the chassis bears that file out
    empty_deck     when only a station's sensor can show that a lift has left nothing aboard
    load_watch     notes in that file what the load sensors show
    vehicle        steers the chassis, and reports to the robot

Like a node's logic it is pure: it is given the time and each signal, and never waits for an answer.
"""

from skerry.transfer.belt import InterlockedBelt
from skerry.transfer.chute import InterlockedChute
from skerry.transfer.vehicle import ChassisVehicle

__all__ = ["ChassisVehicle", "InterlockedBelt", "InterlockedChute"]
