"""Skerry: warehouse robots that split transport jobs among themselves, with no central server."""

__version__ = "0.1.0"
