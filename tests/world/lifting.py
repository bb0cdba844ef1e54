"""Starts a vehicle's lift as its chassis would, and says whether that could begin."""

from itertools import count

from skerry.model.node_names import name_of
from skerry.transfer.hardware import Lift

_IDS = map(str, count())


def pick(physics, induct, task, robot, now):
    physics.open_gate(induct, task, robot, "token", now)
    return _begin(physics, robot, "pick", induct, name_of(induct), task, now)


def drop(physics, eject, robot, now):
    return _begin(physics, robot, "drop", eject, name_of(eject), "", now)


def reject(physics, station, robot, now):
    return _begin(physics, robot, "drop", station, "reject", "", now)


def _begin(physics, robot, action, station, name, task, now):
    physics.reports(now)
    lift = Lift(next(_IDS), action, physics.fleet_setup.floor.cell_of(station), name, task)
    physics.begin_lift(robot, lift, now)
    return physics.lifts.latest(robot) == lift.id
