"""One node as a real process: the thin shell of sockets, disk and HTTP round the pure logic.

`interfaces` says what the shell needs from hardware. `robot_process`, `induct_process` and `eject_process`
each run one kind of node on such drivers. This file imports nothing, so that a robot never pays for the web
framework.
"""
