"""An operator's *orders* to the fleet: a pause of all robots or of a place, and a robot's dispatch to one.

    subjects    what an order is about, and how it is written down
    places      the cells of a named place, and where robots can park in it
    barred_ways whether a paused place would stop a robot on its way
    pause_reach which trips a paused place may stop at all
    relay       spreads orders by radio, from every induct station to every robot
    robot       a robot's side, which keeps the orders on its disk
    station     an induct station's side

An order is a `ServiceState`, so the stations save it, rank it and tell each other of it as they do a drain
(`induct/service/`). `transfer/paused_chassis.py` stops the vehicle. docs/fleet-control.md is the guide.
"""
