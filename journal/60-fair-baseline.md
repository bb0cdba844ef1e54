# 60. A fair textbook baseline

**Problem.** The default is only as impressive as `--strategy cbba` is honest. Taken literally, the paper's
algorithm can't keep the promises even on small.toml, and beating that would show nothing. So we kept what
makes it CBBA (greedy bundles with best insertion, the 17-row table, whole state to every neighbour, release
of the tail) and changed the least that this world forces. Unless a figure is given, these were reasoned out
and not tried both ways.

| the paper | here | why |
| --- | --- | --- |
| rounds | every page each 100 ms, news at once, at most 20 frames a second | there is no common clock; the cap is what 32 cores can read (02 has a run without it) |
| a timestamp is the time of hearing | it is the bidder's own counter | clocks are 30 s apart on small.toml. A restarted robot counts on from the highest that it hears |
| one message holds everything | one page a station, with the timestamps of its own bidders | 600 timestamps don't fit a frame, and the table is unsound if they arrive apart from their bids. Reassembling five frames at 30% loss would work one time in six |
| newer news is needed to adopt a claim | just as new will do | a robot that has left stamps nothing more, so a tie would last a whole lease |
| agents don't fail | the timestamp is a lease, and travels as time remaining | promise 5 |
| a fixed list of tasks | each station's numbered list of its 28 most urgent | closes tasks without tombstones |
| a bid is made once | re-priced every second | or a robot that is nearly there is outbid from afar |
| scores have diminishing gain | bid warping; among tasks that it can win, a robot prefers old ones | pickup times don't; and far stations would starve |
| idle agents stand | they wait at the nearest station, and visit those that nobody hears | small.map has a station out of radio range of every eject station |

It gets no staging ahead of demand, no deltas and no damping of bids: those are the default's.

**Checked.** small.toml keeps all six promises as real processes (seed 1, 0.45 cores), and on virtual time
for seeds 1 to 60 (1 to 30 again after the last fix below).
`skerry fuzz --seeds 40 --strategy cbba` passes.

## What went wrong

- **A blocked dock broke promise 4** (small.toml, seed 26; 1 of the first 40). A robot paused on the dock, and
  the station tried the others in turn for 10 s. An awarded parcel is off the list, so all that time only the
  station named a claimant. Now a parcel rests for 0.1 s between tries, and all agree that nobody has it.
- **An ended lease echoed for seconds** (the first full-size run: 144,710 history lines for one task). We had
  argued that rounding the time remaining down makes every echo shorter. But a node that relays in the step in
  which it hears has used none of it, and a node that had dropped the claim took it back as news. Now a hop
  costs 10 ms, and a lapsed timestamp is remembered and refused. The unit test's corridor of three robots
  could not show it; a crowd did. The burst run went from 18.9 to 14.5 cores.
- **It jammed itself** at peak, and now backs off in a crowd: see 02.

Each has a test in `tests/cbba/test_auction.py`.

**Still weak.** At peak 2 of 62 crashes left a claim for up to 0.5 s beyond promise 5's limit. We suspect
frames that waited in a busy node's socket, since that wait is not taken off a lease. We left it.
