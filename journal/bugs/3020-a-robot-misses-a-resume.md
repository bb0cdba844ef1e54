# 3020. A robot misses a resume (open)

## How it shows
A robot stands in a paused place out of everybody's radio range, and no other robot passes after the resume. It stays there, and after 30 minutes its parcel is given up. It is what is left of [3000](3000-a-distant-pause-used-up-the-fleet.md).

## Why it stays
The robot can't know. It hears the same silence whether or not the pause has ended, and people may be working round it.
The station can't know either. A carrier that has been silent since a pause may be paused or dead. These were weighed, and none was built:

| the station | a paused carrier | a dead one |
| --- | --- | --- |
| waits 30 minutes, as it does | takes its parcel to a reject lane if it is fetched later | `carrier_lost` |
| waits for proof | delivers, whenever it is fetched | its task never ends, against promise 1 |
| says `unconfirmed`, and leaves the token valid | delivers after an outcome that is then corrected | `unconfirmed`, though its chute could give proof |

Sending an idle robot to a place that has been resumed would help any fleet but one of a single robot. On a busy site the withheld parcels already do that.

## Test
`test_the_only_robot_goes_on_after_the_resume_of_a_distant_place_in_which_it_stands` in `tests/sim/test_distant_pauses.py` is expected to fail.
