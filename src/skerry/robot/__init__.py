"""A robot: it goes where its bidder says, loads, and takes the parcel to its eject station."""

from skerry.robot.node import RobotConfig, RobotNode

__all__ = ["RobotConfig", "RobotNode"]
