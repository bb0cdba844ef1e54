# Time without clocks: the beat

## The problem
Three things need a notion of time that two nodes share, and wall clocks are minutes apart and jump by an hour.
- A lease must end everywhere, also on an island, and neither an echo nor a pause may stretch it.
- A bid in "seconds from now" goes stale while its robot drives.
- A replayed frame must not revive a claim, also at a node that has just restarted and remembers nothing.

## Options
| option | why not, or why |
| --- | --- |
| Time remaining, rewritten at each hop (IS-IS) | Right, but an entry's bytes differ at every node and instant: each relay unpacks and packs, a digest must leave the field out, and it does nothing against replays. Our `cbba` does this, and its first full-size run showed the trap: an ended lease echoed round a crowd for seconds (fixed in 23590be). |
| A challenge and a counter for each neighbour | A round trip before believing any new neighbour, 650 merges a minute. A frame recorded while the sender was out of range still looks new. Not built. |
| **A logical clock in seconds** | Chosen. It runs with the monotonic clock and jumps to any later value heard. |

Every frame carries its sender's beat, and the hearer's beat is then at least that, so `expiry - beat` is a time
remaining that can only shrink on the way. Entries are immutable bytes: relaying is a copy, a duplicate is a set
look-up, and a frame more than 1 s behind is stale. Delay makes the beat lag a few milliseconds a hop, which
*lengthens* a lease by that much: 0.4 s at 100 hops, inside the promise's 2 s.

## What we got wrong
The first version believed any authentic frame whose beat was ahead. A review found that a recording then drags a
fleet that was restarted as a whole (its beats start afresh) into the recording's time, claims and all. Now a leap of
more than 1 s is believed only from a greeting that echoes a fresh nonce, as the first beat after a start already was
(`test_a_recording_from_an_earlier_life_of_the_whole_fleet_moves_nothing`).

Left: after such a restart, an attacker who waits until the new beat reaches the recording's can play it. Its entries
are then of older epochs, which the book ignores.
