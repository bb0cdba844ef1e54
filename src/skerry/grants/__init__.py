"""How vehicles that have only a scanner get through crossings without touching.

A vehicle *creeps* into a cell unless it has the cell's main axis, or a *grant* from the station that owns the
cell. Silence therefore costs only speed. journal/2240-grants-at-crossings.md has the protocol and its model.

    terms       what the plan says
    messages    what robots and owners say
    holder      a robot's rules
    owner       an owner's rules
    roll_call   waits until some robots have finished what they had begun
    roll        the robots that an owner may have granted to, which five stations store for it
    fleet_calls one roll call of all robots, for every owner whose roll is lost

The rest only carries those messages, and no safety rests on it:

    frames      the frames of radio and dock
    beacons     a robot's port
    wire        the messages between stations
    relay       passes on what a station hears, and says the answers
    search      reaches a robot that may be anywhere
    ownership   ties an owner to its roll and to the search
    station     all of a station's parts
"""
