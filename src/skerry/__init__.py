"""Skerry: warehouse robots that split transport jobs among themselves, with no central server."""

from skerry.compiled import use_if_built

__version__ = "0.6.0"

BUILD = use_if_built(__file__)
