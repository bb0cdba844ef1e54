# 2770: a vehicle with a scanner drifts into a neighbour that has half turned

**Open.**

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

**What might fix it.** A margin in `Limits._unseen_paths` would not, since it only adds pauses, and a pilot can't know the true gap.
Refusing such layouts would refuse every fork, whose tracks pass through that distance as they part. The vehicle's own check of its circle needs a margin for the drift over one body's length, or pilots must not turn near such a track.
