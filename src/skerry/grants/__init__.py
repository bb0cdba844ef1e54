"""How vehicles that have only a scanner get through crossings without touching.

A vehicle *creeps* into a cell unless it has the cell's main axis, or a *grant* from the station that owns the
cell. Silence therefore costs only speed. journal/2240-grants-at-crossings.md has the protocol and its model.
No node uses this package yet.

    speeds      how slowly a vehicle creeps, and where
    messages    what robots and owners say
    holder      a robot's part
    owner       a station's part
    roll_call   waits until every robot has finished what it had begun
"""
