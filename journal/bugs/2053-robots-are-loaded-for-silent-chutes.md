# 2053. Every robot is loaded for a chute that is off the wire (open)

## How it shows
A site had six stations, six chutes, ten robots and 0.5 parcels a second. Three chutes were off the wire for ten minutes. Each robot was loaded for one of them, and all deliveries stopped for six minutes. Of 358 tasks, 107 ended `eject_down` and 10 `unconfirmed`.

## Cause
A station withholds a chute's parcels only after `withhold_s`, 60 s, of silence. Until then nothing limits how many robots are loaded for it, and each holds its parcel until the task is given up.

## Test
`tests/sim/test_who_is_served.py` cuts off two of three chutes, and saves parcels for all three 30 s later. It is expected to fail: both robots are loaded for the silent chutes, and the sound one gets none of its four parcels in three minutes. Without the cut it gets them all.
It also got them all when the parcels were saved 120 s after the cut, though one robot was loaded for a silent chute even then. That loading has not been traced.
