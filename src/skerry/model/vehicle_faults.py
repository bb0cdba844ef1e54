"""What can keep a robot's vehicle from working. Its reports carry that to `skerry status`."""

from enum import StrEnum


class VehicleFault(StrEnum):
    """A report has a fault's place in this list, so new ones go last."""

    BROKER = "broker"
    TLS = "tls"
    LOGIN = "login"
    SILENT = "silent"
    OFFLINE = "offline"
    UNREADABLE = "unreadable"
    NOT_LOCALIZED = "not_localized"
    WRONG_MAP = "wrong_map"
    OFF_THE_FLOOR = "off_the_floor"
    FACTSHEET = "factsheet"
    NOT_AUTOMATIC = "not_automatic"
    PAUSED = "paused"
    FATAL_ERROR = "fatal_error"
    REFUSES = "refuses"
    NO_HEADWAY = "no_headway"
    NOT_CHARGING = "not_charging"
    LOAD_SENSOR = "load_sensor"
    LIFTS_UNTOLD = "lifts_untold"
    LIFT_GIVEN_UP = "lift_given_up"
    DECK_FILE = "deck_file"
    STAND_IN = "stand_in"
    BLOCKED = "blocked"
    ORDERED_TO_PAUSE = "ordered_to_pause"  # people are shown it as an activity
    MARKED_OFF = "marked_off"
    TRAFFIC_CONTROL_NOT_IN_PLAN = "traffic_control_not_in_plan"  # only a robot of 0.5.0 reports it
    IGNORES_TURNS = "ignores_turns"

    @property
    def in_words(self) -> str:
        """Goes on from the robot's name."""
        return _WORDS[self]


_WORDS = {
    VehicleFault.BROKER: "can't reach its vehicle's broker: check `broker`",
    VehicleFault.TLS: "can't set up TLS with its vehicle's broker: check `ca_file` and the port",
    VehicleFault.LOGIN: "is refused by its vehicle's broker: check `username` and `password_file`",
    VehicleFault.SILENT: "gets no state from its vehicle: check `serial_number`, `manufacturer`, `version`",
    VehicleFault.OFFLINE: "has a vehicle that is offline or hibernates",
    VehicleFault.UNREADABLE: "can't read its vehicle's state",
    VehicleFault.NOT_LOCALIZED: "has a vehicle that doesn't know its position",
    VehicleFault.WRONG_MAP: "has a vehicle on another map: check `map_id`",
    VehicleFault.OFF_THE_FLOOR: "has a vehicle that is off the floor: move it there, or check `origin_m`",
    VehicleFault.FACTSHEET: "can't keep to its vehicle's factsheet",
    VehicleFault.NOT_AUTOMATIC: "has a vehicle that is not in automatic mode",
    VehicleFault.PAUSED: "has a vehicle that is paused",
    VehicleFault.FATAL_ERROR: "has a vehicle with a fatal error",
    VehicleFault.REFUSES: "has a vehicle that refuses its orders",
    VehicleFault.NO_HEADWAY: "has a vehicle that is blocked, or makes no headway: clear its way",
    VehicleFault.NOT_CHARGING: "has a vehicle that gets no charge from its charger",
    VehicleFault.LOAD_SENSOR: "has a vehicle whose load sensor contradicts its last lift: look at its deck",
    VehicleFault.LIFTS_UNTOLD: "has a vehicle that doesn't say how its lifts end",
    VehicleFault.LIFT_GIVEN_UP: "has given up a lift: mend it, and restart the robot",
    VehicleFault.DECK_FILE: "can't write its deck file: free or replace its disk",
    VehicleFault.STAND_IN: "is a stand-in on a site with real hardware: give it a real `[vehicle]`",
    VehicleFault.BLOCKED: "has a vehicle that is blocked by something in its protective field: clear its way",
    VehicleFault.ORDERED_TO_PAUSE: "is paused by an operator",
    VehicleFault.MARKED_OFF: "runs, but is marked as switched off: use `skerry plan switched-off --undo`",
    VehicleFault.TRAFFIC_CONTROL_NOT_IN_PLAN: (
        "only crawls: add `[equipment.traffic]` and `[equipment.scanner]` to site.toml, and apply that"
    ),
    VehicleFault.IGNORES_TURNS: (
        "has a vehicle that ignores a node's `theta`, and has been stopped: "
        "have its maker enable that, and restart the robot"
    ),
}
