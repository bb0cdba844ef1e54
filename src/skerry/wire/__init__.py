"""The wired network between stations: who mirrors whom, and what stations say to each other."""

from skerry.wire.mirrors import Mirrors, keepers_of, plan_mirrors

__all__ = ["Mirrors", "keepers_of", "plan_mirrors"]
