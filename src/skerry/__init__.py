"""Skerry: warehouse robots that split transport jobs among themselves, with no central server."""
