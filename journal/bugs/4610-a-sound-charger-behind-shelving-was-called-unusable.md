# 4610. A sound charger behind shelving was called unusable

**Found** by the developer who sped robots up, when a change of timing moved the course of `test_robots_that_take_turns_on_sound_chargers_call_none_unusable`. At 7954f76a that story shows it for 3 of 20 other seeds.

**How it showed.** A robot drove into a dead end, found another on the charger, and told the fleet that a dead robot stood there. The other withdrew that within a second or two.

**Cause.** A robot on a charger repeats its intent every 25 s, and the others keep it for 35 s. Shelving hid the dead end from the rest of the floor, so the newcomer held no intent of the robot that it saw.

**Fix.** A solid robot that knows of nobody at its charger repeats its own intent in the last 6 s of its drive, and the robot on the charger answers with its own (`intent.py`). The newcomer therefore also turns away sooner. None of the 20 seeds shows it now.

**Cost.** About four more adverts for each drive to a charger. A way in that is hidden up to its last cell or two can still give the false call.

**What failed.** Waiting 3 s for an answer before the call. A robot that only tops up leaves at once, and one that meets a dead robot in a dead end backs out, so neither ever made a true call.
