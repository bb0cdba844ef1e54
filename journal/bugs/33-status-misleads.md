# 33. Status misleads

## How it showed
`skerry status` said "Nothing is wrong" while a retired station's parcel was overdue, and while a station that an old `endpoints.json` lacked was dead. It called a loaded robot at a dead chute idle, and exited with 0 when it listed problems. On a poor radio, living robots are called silent.

## Cause
A station counted only its own ledger's overdue parcels. The client knew only the stations of its file. A robot with no goal was idle, whatever it carried. The exit status said only whether an answer had come.

## Fix
A station counts the overdue parcels of every ledger whose primary it is, in its status and in `skerry_tasks_overdue`. A station in service that the plan has and the file lacks is a problem. A robot that stands with a parcel is `queuing`. The command exits with 1 if it lists a problem.

Living robots are still called silent on a poor radio. The problem's text now says what is known: the robot is dead, or out of the stations' radio reach.

## Test
Two tests each in `tests/induct/test_what_status_is_told.py` and `tests/cli/test_nothing_goes_unsaid.py`, which were expected failures until this fix. `tests/sim/test_status_on_a_poor_radio.py` shows what is left.

## Cost
A script that runs `skerry status` must expect exit status 1.

## What was tried and failed
[Entry 80](../80-robot-status.md) has two relays that did not help. Three more were tried, each on one seed of the test's floor, and of an open floor of 36 by 150 cells with 60 robots on poor-radio.toml's radio.

| share of living robots called silent | the test's floor | the open floor | bytes that a robot sends there |
| --- | --- | --- | --- |
| as shipped | 0.36% | 30% | |
| a report whose tries are used up is sent again when its holder comes nearer to a station | 0.25% | 28% | +0.4% |
| that, and robots out of reach copy each other's reports | 0.17% | 24% | +11% |
| every node keeps every report, and repeats it every 2 s | 0.18% | 23% | +26% |

None was kept. Half of the robots that were called silent on the first floor, and 83% on the second, had not been in a group with a station in those 50 s.
Worked out from the recorded groups, even a radio that lost nothing would leave a robot of the test unheard for 78 s. So no relay by radio alone can pass it.
If robots also handed every report that they carry to each station that they come near, eject stations too, the same sum gives 24 s, and 64 s on the open floor.
A small form of that was tried on the test's floor: robots keep every report that they overhear, repeat them every 2 s while out of reach, and hand twelve over at each induct dock.
The share went from 0.24% to 0.20%, and one robot was still unheard for 78 s, so it was not kept. Handing them to eject stations too is untried. It needs new messages at the dock and on the wire, and on the open floor it would still call some living robots silent.

## Attempt to break it
A drained station that was `lost` was no problem ([167](167-a-drain-hides-other-trouble.md)). A search of the documents, deploy/, benchmarks/ and audit/ found no use of `skerry status` that exit status 1 breaks.

## Saying only what is known
"Is silent" was a claim about the robot, and "dead, or out of the stations' radio reach" left out a robot in reach whose reports are lost. The command, the console and the alert now say that it *has not been heard*, and the problem's text that it may be dead or at work. `tests/client/test_status_poller.py` has the words.

So the answer is true, but such a robot is still listed, and that can't be mended by the radio. A living robot that no station can hear for 78 s, as on the test's floor, and one that died at the start of that time, give the stations the same input.
Whatever lists the dead one within 50 s lists the living one too. The test stays as an expected failure.
