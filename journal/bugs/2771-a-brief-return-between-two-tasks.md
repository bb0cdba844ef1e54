# 2771: a chute's brief return between two tasks was missed

**How it showed.** At 48fee371, fuzz seed 35910005 broke promise 1. A parcel was diverted as `eject_down` 25 s after its chute had last run, where `give_up_s` was 28 s.
The new navigator was suspected, but it had only moved the timing. With the default timeouts, a parcel could be given up 66 s after its chute had last run, and not 278 s.

**Cause.** A silence goes on counting as proof once the chute has had a task, even when none is open. But the chute was pinged ten times a second only while a task was open, and was otherwise asked every 4 s.
The seed's chute was back for 1.5 s between two such questions.

**Fix.** `EjectMonitor` pings for as long as the silence counts.
The other option was not to count that time. Every parcel that came for a long-dead chute, with no other open, would then have waited for the whole of `give_up_s` again.

**Test.** `test_a_brief_return_between_two_tasks_ends_the_silence` in `tests/induct/test_overdue.py`.

**Cost.** An induct station that has had a task for a dead chute sends it ten pings a second until it answers or leaves the plan. It already did so while a task was open.
