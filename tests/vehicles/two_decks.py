"""A virtual AGV with two load positions."""

from tests.vehicles.virtual_agv import Agv

NAMES = ("front", "back")


class TwoDecks(Agv):
    settings = (("load_positions", NAMES), ("load_sensor", True))
    device_key = "lhd"
    reports_every_s = 1.0

    def __init__(self, *more):
        self.on = {}
        """By the position's name, its load."""
        self.uses = None  # this position, whatever it is told
        self.take_load, self.leave_load = (lambda name: "a load"), (lambda load, station, name: None)
        super().__init__(*more)

    def loads(self):
        return [{"loadPosition": name} for name in self.on]

    def end_lift(self, action):
        given = {one["key"]: one["value"] for one in action["actionParameters"]}
        name = self.uses or given[self.device_key]
        if action["actionType"] == "pick":
            assert name not in self.on, "a load on top of another"
            self.on[name] = self.take_load(name)
        elif name in self.on:
            self.leave_load(self.on.pop(name), given["stationName"], name)
        super().end_lift(action)
