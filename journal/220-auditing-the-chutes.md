# 220. Auditing chutes, belts and write-behind disks

## The problem
The site audit knew one chute for each task, and no disk that hangs. Somebody who wrote none of the code listed the new promises
(P1 to P16 and D1 to D4 in [the list](../audit/PROMISES.md)), and added 14 stories. Each of the 20 checks found the lies that were told to it in real records.

A kill loses no write that only lacks its sync, so killing a station can't show an early acknowledgement. The audit therefore makes the writes themselves hang before a kill (D1), and times each answer against a delayed sync (D2).

## Old checks that changed
- **A redirect in a lift** had to get 409 (C33). It must now get 200, and the parcel must go there. The cancel and the priority must still get 409, and the command that must exit with 1 is now `cancel`.
- **C10** compares the whole route, and `eject` must be in it. **C7** knows `chute_full`, which P10 judges. **C15** allows `eject_down` after `withhold_s` on a first-in, first-out belt.
- **A plain change of the radio key is gradual,** so the stories that relied on an abrupt one say `--now`. `keys` and the random faults do both, and `radio-key-spreads` runs through the minute.
- **C14** excuses a robot that is revoked in its transfer, as promise 1 always did. `keys` first met that at seed 1502.
- **`lone-station-restored-to-a-hold`** could not be set up, since a full disk no longer lets a loading be ordered. It now checks that, and gets its hold from a paused robot.
- The other stories of full disks needed no change. `one-disk-stops` adds that the mirrors must take the reads.

## The runs
All ran on six cores of a busy machine, with their disks in memory, while the product was still changing.

| seed | what | found |
| --- | --- | --- |
| 1500, 1502, 1506 | the old stories, and `radio-key-spreads` | [The known failures](146-auditing-the-answers.md#the-known-failures). C33 and C14, as above. While starved: B5 in three more stories, and refusals put off in one of them. |
| 1501 | the other new stories | The audit's own faults in P10 and D3. B5, while starved. |
| 1503, 1504, 1507, 1508 | sorting under random faults, on both kinds of belt, with 3, 4, 6 and 2 stations | The audit's own fault in C17. |
| 1505, 1509 | five stories that had failed for those reasons, on a quieter machine | Nothing. |

The audit's own faults:

- **P10** took a button that was released for 0.2 ms as an emptied chute. The file is read four times a second.
- **D3** allowed no `stalled` answer at all. But an answer that waits at the gate for a hung disk is given up with that word too. It now holds for requests that need no disk, and for all requests with syncs of 0.1 s.
  The record of seed 1501 fails even that, while its nodes were starved and traced.
- **C17** took a late redirect for an undoing because its body named requirements that the later one had left out, and so kept.

## The carried parcel that once took over 90 s
`tests/runtime/test_sorting_site.py` had failed once in 20 runs, where the carrier of a redirected parcel stands at a dead chute. No log was kept.
The first guess was a race in the question next door, but 34 more runs on a loaded machine all passed.
The failed run ended within about two minutes of a 74 s stall of the machine's disk. With every sync held for 35 s round the carrier's first question, the parcel was delivered after 151 s:
the ledger couldn't commit an answer, the carrier went back after 10 s, and it asks only once a minute. So the stall is the likely cause, and it costs only time. The test is unchanged.

## Not judged
Scanners and strays, solid robots, the metrics and the console, the Python client's sort plans, and a real loss of power.
