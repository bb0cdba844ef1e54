# 140. Each robot routes itself

## The problem
The world had solid robots ([130](130-holds.md)) and the floor had a layout ([126](126-a-local-layout.md)), but robots took the shortest way. narrows.toml delivered nothing, with 228 long stands.
Ghosts' histories had to stay the same, line for line.

## Choices
- **The navigator translates the vehicle's reports.** The robot and the auction already knew berths with a swap time: a robot that waits is on the station's cell, with `WAITING_FOR_BERTH`.
  So the traffic navigator says just that for a robot in a line or resting before a full one, and names the station's cell for any berth. Jobs, dock sessions, reports of drops and charging then needed no change.
  The other way was to teach each of them about bays. Only the vehicle's end of the transfer had to learn the second berth.
- **A stack of manoeuvres,** each of which starts anew when the one above it is over. Nothing is stored, so a restart needs no rule.
- **A\* with no tables.** A table for each of Hallbrook's 340 stations would be 190 MB in every robot. In a profile of narrows.toml with the auction, all of the navigator took 5% of the time, and the bidders 44%. So tables were not built, and nor was a heap in C.
- **Guidance a round at a time.** Node logic may start no thread. Each robot does one of the 80 rounds about once a second, and uses the plain costs until then. The layout itself is still derived in one piece, which is 3 s on sixteen halls.
- **The setting is `UNSET` by default,** which msgspec leaves out, so old plans and drafts keep their digests.
- **An induct station's line is joined at its third place, or else at the tail.** With a sight of 1 m a robot learns that a place is taken only by stopping beside it, so at first all went to the tail.
  On an empty Hallbrook, 150 drives from a chute to a near belt took 31.2 s for a ghost, 36.6 s by the head, 37.4 s by the third place, 40.2 s by the fifth and 42.3 s by the tail.
  The same loaded drives took 97.8 s for a ghost, 103.4 s by the lanes, 104.9 s with guidance and 106.0 s with each route's own tolls. So on Hallbrook nearly all of the loss is the longer way: robots were blocked for under 1% of the time.
- **A robot with a claim passes sooner.** By sight, an idle line and one behind a dead robot look alike. A claim tells them apart, and with no radio the wait is two minutes.

## What failed
| what | how it showed | mend |
| --- | --- | --- |
| The estimate of the turns to come ignored the heading, so it was not consistent. | One of 40 routes cost 404 instead of 394. | It counts a turn unless the goal is straight ahead. |
| A vehicle that had not started after 2 s was taken to be blocked. | With 1 s for a quarter turn, a robot changed between two free berths for 346 s (fuzz seed 30,000,043). | The time for an about-turn is added. |
| Idle robots kept their berths. | With two berths, the head of the line has no free side. One that wanted to leave stood for 150 s on narrows.toml. | An idle robot with another behind it goes round after 30 to 45 s. |
| A new job ended a robot's drive out of a jam. | Under `central`, which changes goals often, three robots stood for 76 to 85 s in two runs. I inferred the cause, and did not trace it. | That drive is finished first. The same seeds then had none. |
| Charging had its usual price. | On narrows.toml, seed 1, the mean charge fell by 5.2 points while the ghosts' rose by 3.2. Longer trips make every station seem short of robots. | The price is doubled. On seed 2 the charge rose by 3.1 points in 520 s. On seed 101 it still fell by 7.8 points, since robots that always have a claim never top up. A factor of 5, with a wider margin for changing stations, made that 4.2 at the same deliveries, with a median belt wait of 15 s for 10. It was left out, being untried on any other floor. |
| A carrier was allowed 180 s more than a ghost. | With the first rule for dead ends, one was given up on narrows.toml after about 460 s. | 270 s, and [a better rule](141-blocks-by-sight.md). |

I guessed that solid robots cost more to simulate because they correct their times of arrival more often. Taking that time from the route, with a wider tolerance near the dock, changed 100 s of narrows.toml from 32 to 30 s of processor time, against the ghosts' 25.
That is within the noise. It stays because the route's time is the truer one.

The 15% for bids is near what was measured for loaded trips (17 to 27% on narrows.toml). The limit on robots bound for a bay, and the guard's extra minute, were put in by calculation and not measured by themselves.

## Figures
[docs/traffic.md](3107-the-rules-of-the-road-in-full.md#figures) has them. The machine was shared, and a second of 600 robots with the auction took about 4 s of a processor, so there was time for one seed each, and not for every scenario in full.

Joining at the third place raised solid-overload.toml from 12,300 to 13,180 deliveries an hour. The other runs still joined at the tail. They also came before two mends for the long stands of 61 and 63 s on narrows.toml, whose causes I inferred: a carrier for a dead end held out for 48 s in any jam, and a rest of 2 s beside a block restarted the clock for jams.
Of 160 solid fuzz seeds on the way, five failed: 30 (a battery of 100 s, which the solid seeds no longer draw), 43 and 65 (mended), 101 (a maze, bug 700) and 191 (a long stand, not traced).
With the final rules, three of the seeds 200 to 289 failed: 230 jammed in a ring of arrows (bug 701), and 232 and 283 had stands of 61 and 71 s, which were not traced.
