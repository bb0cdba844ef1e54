"""What has shown that a parcel was really on its carrier, and still was at its chute.

A vehicle with no load sensor sends the same signals whether it lifts a parcel or nothing. So the belt, the
vehicle and the chute each say what they have seen, and the task's row keeps that. `Row.needs_a_sensor` alone
decides whether it is enough for a pickup, and `Row.bears_out_a_drop` whether it is for a delivery. A parcel
can fall off on its way, so a belt's sensor shows only the pickup. And no sensor counts if what it has seen
may be another parcel.
"""

from enum import Flag


class ParcelEvidence(Flag):
    NONE = 0
    SEEN = 1  # by a sensor
    UNVOUCHED = 2  # the vehicle's bare word does not count
    DROPPED = 4  # its vehicle has made its drop, and still nothing has seen it
    DENIED = 8  # only its vehicle's word shows that a drop which was ordered has not been made
    BROUGHT = 16  # seen at a chute, by that one's sensor or by the vehicle's, which then watches its drop
    MISTAKEN = 32  # its pick has got another parcel, or may have
    SHOWN = 64  # clients may have been shown its pickup before that was doubted

    OF_A_VEHICLE = SEEN | UNVOUCHED | MISTAKEN  # all that a robot may tell
