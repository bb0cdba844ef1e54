# 421. Which of the audit's standing failures are wrong answers

## The problem
Ten promises failed in [the run with seed 1604](320-auditing-the-stations.md#after-the-last-fixes). Nine were called documented limits, which doesn't say whether a client was told something false. Each was traced again, from that run's records or its table.

| promises | what happened | verdict |
| --- | --- | --- |
| B3, C12, and through them B10 and B11 | A site's only station was restored from a backup. A task went from `picked_up` back to `claimed`, and a second pickup was ordered. | **Wrong answers,** which no node can avoid. Such a site is made only with `--accept single-copy`. |
| C8, and likewise | After such a restore, a delivered task named a robot that never had the parcel. | **A wrong answer that the station could avoid:** bug 1180. |
| B1, O5, and part of B10 and C16 | Four of six running stations were written off. Four tasks read 410 `written_off`, and `unconfirmed` from 1.7 s after the cut had healed. | Honest, and documented. The answer says that the task may have been saved. Had those stations been dead, the tasks would be lost, as the flag accepts. |
| the rest of C16 | A mirror of a dead station answered 503 about a task that didn't exist. | Honest, and documented. |
| C14 | `unconfirmed`, after a fault in a loading with no sensor. | Honest, and documented. |
| C32 | A bad request got 503 `stalled`. The audit had paused its station 6 ms after sending it, for 3 s. | Honest, and documented. The check is left as strict as it was. |

## Bug 1180
It had passed as part of "no node can know". But the chute's receipt names the true carrier, and the station writes that. The backup's row has the robot whose loading was called off afterwards,
and rows join to the lower of two carriers. So the answer was right whenever the second robot had the lower number. It is mended: such a receipt now counts as a call-off.
The time of the pickup is really lost, so C8 still fails there.

## A wrong guess
The mirrors' [later writing of `committed_upto`](311-costs-that-grew-with-rows.md) was suspected of making those 410s likelier. It can't have: no node restarts in that story, and a seal goes by the value in memory.
A writer tells its mirrors of a commit after 1 s, as it did in version 0.2.0, and the cut came 0.04 to 0.13 s after the four acknowledgements. They are spared only if some other message of that ledger falls between.
The later write does matter if all survivors also lose their power, and then adds up to 2 s to that window.
