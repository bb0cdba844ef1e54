# One alarm for each fault

## The problem

One dead station of six made six problems: its own, which ended in "[Errno 111] Connection refused", and one from each station that missed it as a mirror. A stop of the whole fleet made one for each robot. None said what to do.

## Options

| option | why, or why not |
| --- | --- |
| Leave out the problems that follow from another. | Causes are guesses. A wrong one would hide a second fault. |
| Keep the flat list, and group it only on the page. | `skerry status` and every client would have to group it again. |
| Put them under their cause, in `also`. | Chosen. The dead station makes one alarm, and a stop of 600 robots one. An alarm ranks by the worst problem in it. |

A rule claims no more than it can tell. A lagging mirror is put down to dead stations only if there are enough of them to explain the count. Blocked belts go under a chute only if no other is blocked.
A station now names those for which it waits (`waits_for`), so that a failing disk is not taken for a result of another's death.
Silent robots are never grouped, since each may be dead for a reason of its own. Two stations that miss only each other stay two alarms, since nothing tells which is cut off.

## Roles

Letting `submit` redirect would have given existing tokens a new power unasked. So there are two new roles between it and `operate`: `redirect`, and `maintain`, which may also drain.

## Closed aisles

A plan had a closed aisle as shelving, so no station could show it. Reading `site.toml` in the console would have shown a draft, and only on the operator's computer. The plan now lists the closed cells.
They count as no change by themselves, so an older plan gains them with its next version.
