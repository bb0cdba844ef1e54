# 2053. Every robot was loaded for a chute that was off the wire

## How it showed
A site had six stations, six chutes, ten robots and 0.5 parcels a second. Three chutes were off the wire for ten minutes. Each robot was loaded for one of them, and all deliveries stopped for six minutes. Of 358 tasks, 107 ended `eject_down` and 10 `unconfirmed`.

## Cause
A station withheld a chute's parcels only after `withhold_s`, 60 s, of silence. Until then nothing limited how many robots were loaded for it, and each held its parcel until the task was given up.

## Fix
A station withholds them once two questions, 4 s apart, have gone unanswered while another node did answer. It asks every 4 s about a parcel on its belt, and a chute's monitors tell the other stations at once, and not at their next round.
A release used to wait up to two minutes for a robot at the dock. That would now follow every restart of a chute, so a release no longer waits. `Suspect` has lost its duration, which nothing reads any more.

## Test
`tests/sim/test_who_is_served.py` cuts off two of three chutes, and saves parcels for all three 30 s later. The sound chute got none of its four parcels in three minutes, and now gets all. `tests/sim/test_a_fault_stays_where_it_is.py` has a station that is no monitor, and the release.

## Cost
A chute that restarts for more than 4 s now delays its parcels on their belts for as long. A robot can still be loaded before its station has asked twice: for up to 15 s after a chute in use falls silent, and up to 30 s for an idle one.
Waiting for an answer before each loading would close that gap, but would put a greeting of six messages into the path of a burst's parcels.
