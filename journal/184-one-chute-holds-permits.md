# 184. One chute holds permits at a time

A task may list several chutes, a carrier may change between them, and a client may redirect it. Permits named no chute, so a join would have merged a new route with a permit for the old one.
That gives a parcel down a chute that its client has ruled out, or an outcome that names the wrong one.

## Options

None but the last was built. The others fell on paper.

| option | why not |
| --- | --- |
| Every change closes the route, gets the old chute's account, and opens the next. | Only the sequencer can open a route: two replicas that open different ones join to one, which drops the other's permit. So carriers would stand at a full chute for as long as their induct station is down. Automatic changes and redirects also write one field, and need a rule for which wins. |
| Any chute of the list gets a permit, since a parcel can fall only once. | A bench vehicle on an old file, or a lying one, can unload twice. Two receipts then name two chutes, and the outcome changes. |
| The first committed permit binds the chute for good. | A chute that fills or is drained between its permit and the lift keeps that carrier for ten minutes, with other chutes free. |
| **A permit binds its chute until that releases it.** | Chosen. |

The client's list (the *route*) and the stations' pick (the *heading*) are separate fields, and no permit looks at the heading. So an automatic change can't override a redirect, any replica may make one, and it takes one commit.
A chute that is already full when the carrier comes never asks for a permit, so nearly no change needs a release.

A redirect has two steps, because a read must not show a list that an old permit can still contradict. The closing step names its successor, so whoever opens it writes the same value, and mirrors finish it if the station dies.

## The model

`tests/induct/chutes.pml` takes the chain of committed values as given, and lets the carrier appear anywhere with a parcel that it has already dropped.

| size: two requests, one restart of a chute | states | errors |
| --- | --- | --- |
| with a redirect | 742,258 | 0 |
| with a redirect and a void | 11,838,981 | 0 |
| with a drain | 568,278 | 0 |

These counts are from before holders were limited to the present route. Each of ten rules, taken out, gives a counterexample. Three requests with two restarts passed 5.7 GB without ending, and was stopped.

## What went wrong

The model leaves out sizes, timers and directions, and that is where the faults were.

- Three whole routes (terms, present, proposed) would have made the largest row over 1,100 bytes, and a message has room for 820. The terms now keep a digest, a proposal leaves out `requires`, and a delivery drops the proposal.
- A redirect that got 503 stayed proposed until the carrier asked. A task could thus end for its old chute and be shown with the new list. The sequencer now opens a route as soon as it can.
- A carrier that asked the way at its overflow was unloaded there. Found on a real site.
- A recall gives the visit a new number, so the refusal that followed it was ignored, and the carrier stayed for over 800 s. Found by the fuzzer.
- A full chute's withdrawn request stranded a parcel whose overflow was free. It is now recalled first. Found by the fuzzer.
- The fuzzer also found a parcel stranded for its old chute while a redirect was being committed, which read `chute_full` for a free chute; a holder that was not asked before `unconfirmed`; and a carrier that waited for ever with an ended task.

## What is given up

If a mirror lists a permit just as a redirect is proposed, and that chute crashes with it, neither route can be used. The carrier is turned away, and the task ends `unconfirmed`.
Taking the proposal back would need consensus, since another replica may already have seen it free. A parcel for which four incarnations of two or more chutes have asked is turned away too.
