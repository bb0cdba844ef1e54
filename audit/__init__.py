"""An audit from outside: its own client, its own faults and its own reading of the promises.

It imports nothing from `skerry`. It knows the program only by its commands and its HTTP API.
"""
