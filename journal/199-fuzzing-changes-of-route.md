# Fuzzing changes of route

## The problem
A redirect of a carried parcel races the permit for its old chute, and on a sound wire that race is a few milliseconds wide. Faults at random times would hardly ever meet it.
So the fuzzer predicts each carrier's arrival, and aims at that. We measured its aim with twelve bugs that were planted in the real code.

## Four versions
Each row is what one change gained by itself. Seeds were tried in order, and a number is the first that found the bug.

| version | what it found, or missed |
| --- | --- |
| The usual 15 to 40 s of load and faults, with aimed redirects. | Faults left few parcels on their way: 16 seeds had 39 deliveries and 20 aimed redirects. A chute that releases the permit that it is using: seed 47. |
| A minute more of load, after the scenario's faults. | 13 deliveries and 6.5 aimed redirects a seed. That bug: seed 5. |
| Half of the wire's messages are up to 0.6 s late around an arrival, so that mirrors are asked too. | No gain was shown. A new route that is opened before its proposal is committed was still missed in 200 seeds. |
| The induct station is cut off just before it takes the redirect. | That bug: seed 44. |

Our wrong guess was that narrow races need finer timing. With three replicas or fewer every commit includes the induct station, so that race can't happen at all. With more, a cut makes it seconds wide.

Ten of the twelve are found, and are in `tests/fuzz/test_chute_cases.py`. Two were not, so the fuzzer says little about them:

- An old route that stays open during the change (missed in 200 seeds of the last version, of which those with four induct stations or more were run).
- A chute that doesn't ask for its drain after losing its disk (missed in the first version, and not searched to the end since). The stations tell it again within seconds.

## Cost
A seed takes about 4 s of CPU: 1.4 s with one induct station, 3.7 s with three and 7.5 s with six. So fewer stations are drawn than elsewhere, and the witness reads a task just after its route has changed, and seldom otherwise.

## What it found in the product
In about 2,400 trials over all versions of the fuzzer and the product, no parcel went down a wrong chute. These faults were found:

- A belt with no scanner took its parcels to stand in the order of their serials, but admitted them in that of their commits. It also diverted from behind the head.
- News of a chute was never confirmed. After lost messages a full one counted as free, and an emptied one as full, which ended a task `chute_full`.
- `chute_full` was said for a parcel with an open overflow, and for a chute to which it was just being redirected. Another answer named a chute that was not on its list.
- A lost carrier was not overdue for 40 minutes while its chute was full. A carrier whose task had ended waited at a full chute for ever.
- A permit of a chute that had crashed kept both the old route and the new one closed. One that was never recalled made a task `unconfirmed`.
- Two incarnations of a chute restarted each other's read of its drain, and the messages grew without end.
- Bugs 760 to 765 of the [known issues](../docs/known-issues.md).

## What it found in the checker
Beside the two in [198](198-judging-the-right-chute.md): on a small floor every carrier is near the closed chute, so it must now also be nearest to that.
A confirmation of the plan counted as lasting even if the station crashed 12 ms later. And the longer load kept the old time to drain, which one robot that never paused could not meet. That time now grows with the load.
