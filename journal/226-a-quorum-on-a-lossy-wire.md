# 226. A quorum of closed copies on a lossy wire

Bug 661 left a cancelled task `unconfirmed` after its written-off stations had returned. Journal 149 guessed that no disk knew the outcome to be committed, but a short story of that passed.
The guess was half right. Such an outcome needs a recovery quorum, each of whose members has answered twice. A trace of the seed on the old build showed the other half: its wire lost a fifth of all messages.
Each round was asked once, and forgot all but the round before. In 83 rounds, the same five of six never answered twice in a row.

A round is now repeated until a quorum has answered it, and each member's latest earlier answer is kept. The rule is the same: every first answer comes before any second question.
Shorter rounds would only have made more tries, so they were not built. The new story loses half of the answers at any time, and failed before.

## Other seeds that were traced

| seed | verdict | cause | what was done |
| --- | --- | --- | --- |
| 500011056 | a needless `unconfirmed` | Four chutes had a permit in turn. | Journal 225. |
| 500010051 | no outcome | The only capable robot had died, and the plan no longer had one. `no_robot` was put off by `standstill_max_s`, both by other robots at the dock and because the parcel was held back. Mending the first alone changed nothing. | Neither puts it off now. |
| 500014127 | loaded with nowhere to go | The station had no news of a full chute for 18 s after that restarted, on a lossy wire. | Open (bug 841). |
| 500012012 | `no_robot` with a robot free | The only capable robot had no radio. It stood for 290 s with an old claim, behind an idle robot in the only berth, and so never searched for the other stations. | Open (bug 840). |
| 350012125 | a wait for witnesses | On two hosts, one of two eject stations was off for 52 s. The operator confirmed plan 3, and plan 4 began the wait anew. The checker did not expect that. | Open (bug 664). |
| 360012050 | promise 3 | Nodes got a plan that removes a station 2 s apart. | Open (bug 721). |
