"""One node as a real process: the sockets, disk and HTTP round its pure logic.

`launch` reads a node's files and opens its `drivers`. `robot_process`, `induct_process` and `eject_process`
each run one kind of node on such drivers. This file imports nothing, so that a robot never loads FastAPI.
"""
