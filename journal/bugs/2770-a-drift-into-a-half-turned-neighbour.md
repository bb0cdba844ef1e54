# 2770: a vehicle with a scanner drifts into a neighbour that has half turned

**How it showed.** In 1 of 160 runs of `tests/pilot/wandering.py`, a vehicle drifted 2 mm into a half-turned neighbour, on tracks that were 0.91 m apart. That breaks promise 9.
The seed was not kept, and 172 more runs on random tracks had no contact. So a layout was built for it, on which 14 default vehicles turn round beside each other on two parallel tracks, for 300 s and with no radio.

| tracks apart | runs with a contact |
| --- | --- |
| 0.85 m | 5 of 32 |
| 1 m | 0 of 20 |

**Cause.** A vehicle turns as soon as no body is in its circle, even if one is only a millimetre outside it. Its corner then points at that neighbour's side.
The neighbour's scanner looks only ahead or behind, and its error of position drifts by 2 cm a metre as it drives on. `model/safe_speeds.py` assumes that a side only slides along itself, and that drift breaks the assumption.
In each of the five contacts, one vehicle stood 40° to 50° off its track, and the other moved along it at 0.12 to 0.5 m/s.
It takes tracks whose distance is, within the errors of position, `body_m` and the reach of a turning corner. That is 0.845 m for the default vehicle. A grid with cells of that size should be open to it too, but none was tried.

**Test.** `tests/pilot/test_close_tracks.py`.

**Fix.** The circle that a vehicle checks has to be wider than its corners sweep, by what a neighbour can drift over one body's length (`Scanner.turn_margin_m`, 1.4 cm by default). **This is a new assumption about the vehicle, and no rule of the pilot.**
The manual states it, the test bed's vehicle keeps it, and a data sheet whose `front_m` would leave a follower inside that circle is refused. The test bed's circle had a margin of 2 mm, while its other fields had 3 to 25 cm.
There was no contact in 48 runs on tracks that were 0.84 to 0.87 m apart. The margin covers one pass along the corner, and not a vehicle that shunts to and fro beside one that stays half turned.

**What would not work.** A pilot can't know the true gap, so more pauses don't help. Refusing such layouts would refuse every fork, whose tracks pass through that distance as they part.
A probe with the front field misses a neighbour that ends just behind the corner. Moving aside before the turn fails between two such tracks.

**Is that fair to real scanners?** Makers ask for a field that is larger than what it must cover, by a tolerance. Datalogic's manual for its Laser Sentinel gives 100 mm, and SICK's add theirs in the same way.
So a margin of 1.4 cm is one that a real vehicle can be set to keep, but only on top of that tolerance, and the manual now says so. A real vehicle then refuses more turns than the test bed's does, which can cost time and has not been simulated.

**Shunting, in 0.6.0.** The pilot now has a rule for a vehicle that drives to and fro. Where another may have turned a corner up to its side, it changes direction only after a turn by 2° and back. It begins that turn only if its circle is free, so no corner is then within its margin. The test is `test_a_vehicle_that_keeps_being_barred_beside_a_half_turned_one_does_not_drift_into_its_corner`, and the test bed's circle has lost the 2 mm that it had beyond the manual's.

The margin of 2% stays an assumption, since with none at all any move along a corner may touch it. A vehicle that has a body in its circle at such a place can only go on the way that it was going. Letting the first change of direction go unchecked drove 2% further in 30 random walks on tracks, but passes a corner twice on a margin for once, so it was dropped.
