"""A robot: it goes where its bidder says, loads, and takes the parcel to its eject station."""

from skerry.robot.robot import Robot, RobotRules

__all__ = ["Robot", "RobotRules"]
