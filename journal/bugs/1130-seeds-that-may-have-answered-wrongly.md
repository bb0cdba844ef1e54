# 1130. Three fuzz seeds that may have answered wrongly, and one that crashed

## How it showed
The fuzzer found them among 12,276 seeds on 789a8952. Each was replayed, on that code where it no longer shows here.

## Cause
| seed | what happened | verdict |
| --- | --- | --- |
| 802331 | A station crashed in `Advice.unpack`. | By its message, [bug 1141](1141-an-advert-stops-a-station.md). It passes now. |
| 500812997 | Both capable robots were flat by second 19, and the parcel ended `no_robot` after 408 s, with `no_robot_s` at 400. | The answer is true. The checker takes an emergency stop off that wait, and the station did not. It probably heard none, with a range of 6 m. |
| 500812970 | Both capable robots carried other parcels nearly all the time, with waits of 200 s at a chute. The parcel ended `no_robot` after 635 s. | The answer is true, since nobody fetched it. But they served other belts first, as in bug 1159. |
| 700800044 | An evacuation lay in a paused mirror for 11 s. It then cancelled a task that had been saved 5.3 s after it was sent. | The fuzzer was wrong, since its operator sent no stamp. A real mirror that was paused refused such a late copy, with a stamp and without. The operator now goes by stamps. |
