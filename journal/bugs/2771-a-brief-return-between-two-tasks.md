# 2771: a chute's brief return between two tasks is missed

**Open.**

**How it showed.** At 48fee371, fuzz seed 35910005 broke promise 1. A parcel was diverted as `eject_down` 25 s after its chute had last run, where `give_up_s` was 28 s.
The new navigator was suspected, but it had only moved the timing, and later changes have moved it again. With the default timeouts, a parcel is given up 66 s after its chute last ran, and not 278 s.

**Cause.** A silence goes on counting as proof once the chute has had a task, even when none is open. But `EjectMonitor` pings the chute ten times a second only while a task is open, and otherwise asks it every 4 s.
The seed's chute was back for 1.5 s between two such questions.

**Test.** `test_a_brief_return_between_two_tasks_ends_the_silence` in `tests/induct/test_overdue.py`.

**What fixes it.** Commit 77264f23 pings for as long as the silence counts. With that change the test passes, and so does the seed at 48fee371.
It was taken out again, since it moves the wire's timing in seeds with a dead chute, and the tests that pin such seeds had not been run with it.
It costs ten pings a second from each induct station that has had a task for a dead chute, until that answers or leaves the plan.
The other option is not to count that time. Every parcel that came for a long-dead chute, with no other open, would then wait for the whole of `give_up_s` again.
