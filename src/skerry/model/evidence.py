"""What has shown that a parcel was really on its carrier.

A vehicle with no load sensor sends the same signals whether it lifts a parcel or nothing. So the belt, the
vehicle and the chute each say what they have seen, the task's row keeps that, and `Row.needs_a_sensor` alone
decides whether it is enough.
"""

from enum import Flag


class Evidence(Flag):
    NONE = 0
    SEEN = 1  # by a sensor
    UNVOUCHED = 2  # the vehicle's bare word does not count
    DROPPED = 4  # its vehicle has made its drop, and still nothing has seen it
    DENIED = 8  # only its vehicle's word shows that a drop which was ordered has not been made

    OF_A_VEHICLE = SEEN | UNVOUCHED  # all that a robot may tell
