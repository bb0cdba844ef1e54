"""VDA 5050 (2.0, 2.1 and 3.0) as a chassis: each Skerry robot is the master control of its own vehicle.

    driver       what the kind `vda5050` names
    mqtt         connects to the broker
    paho_client  tells when the connection's thread has ended
    pilot        takes the vehicle's messages, and gives the chassis's pose
    headway      tells when it is blocked or stalled
    diagnosis    names what keeps the vehicle from working
    fatal_errors whether the vehicle's errors need a person

    supervisor   compares the aim with the vehicle's state, and sends what would close the gap
    attempts     spaces out and bounds whatever is sent again
    lifts        what is known of the latest pick or drop, and whether it may be ordered
    drops        the few histories of a drop that show a delivery
    positions    which load is on which load position
    charging     starts and stops it
    polling      asks for states, and tells when the vehicle is silent

    relay        where vehicles have only scanners, passes on the traffic pilot's orders, and reports progress
    base_order   one such order
    fitness      what rules a vehicle out there
    outline      how large its factsheet says that it is

    order        one order, whose route is released a few metres at a time
    chart        where the vehicle is on the floor, and which way it is to take

    state        what a vehicle says, in one model for all versions
    factsheet    what it can take
    dialect      the keys in which the versions differ
    writer       orders and instant actions, as this vehicle takes them
    breaches     holds each of those against the factsheet
    lift_parameters   what tells a pick or a drop where its parcel is to go
    ids          the ids in those, which tell a restarted robot its vehicle's latest lift

All from `pilot` on are given messages and the time, and never wait.
"""
