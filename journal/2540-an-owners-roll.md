# An owner's roll, in place of licences

## The problem

An owner that restarts [calls every robot](2240-grants-at-crossings.md#the-roll-call) before it grants again. A fleet always has one that is off or mute, so owners would seldom grant without a person. That includes a site's first start.

Something must be stored for this. A first start with one robot off looks just like a restart on lost disks while that robot holds a grant.

## The options

| option | who writes | an owner that restarts calls | it is blocked by |
| --- | --- | --- | --- |
| [Licences](2241-excusing-silent-robots.md) | any station, in three phases, and every owner must vouch | the whole live fleet, so one call must serve many owners | any robot that has just died, anywhere |
| One stored set of live robots, and finer rolls in memory | the keepers | a few robots, but the whole fleet after a power cut | after a power cut, any robot that doesn't return |
| **A roll for each owner** | only that owner | the robots that asked near it in the last 20 to 40 s | a robot that has just died near it |

Entry 2241 had dismissed the third, since a robot that fell silent earlier would block the owners near it. That was a wrong guess: an owner knows whom it has granted to, so it strikes idle robots off by itself.
With one writer, a roll needs no phases, no vouching and no version that outlives a start. The calls are small, so no shared call is needed either. A new robot needs no second plan before it may ask, since the roll doesn't depend on the plan.
The model of licences is in commit f3c79fae. Only the roll was built.

## The keepers

Five stations keep all rolls, and three must store a listing before the owner grants. They are the same five for every owner, so one sync serves many writes, and each keeper syncs at most 20 times a second.
A keeper can't tell an old disk from its latest. So its record is *current* only once the owner has written it since the keeper's start, and a write names the keeper's incarnation. A read needs three current records, or all five.

`tests/grants/roll.pml` checks that with three keepers and one lost disk, and finds each of four planted bugs. `grants.pml` takes the roll as a register, and finds five more.

**The limit.** If three keepers' disks go back at once and the owner restarts too, the roll may lack a holder. The ledger has the same limit. To narrow it, a robot's report says whether it holds a grant, and an owner listens for 2.5 s before it reads.
If the read rests on disks, it also calls the holders that it heard. A first version called every robot that was first heard with a confirmed plan. At a first start that caught robots at the edge of the range, and one owner of eight granted only after 20 s.

## Reaching a robot

A holder may be anywhere, or have no radio. So an owner asks other stations to listen for it, by radio and at their docks, for 70 s. It asks 6 stations, then 24, and then all, ever less often.

## What was measured

These are messages on the wire for a robot and second, in `sim`, on solid-overload.toml with scanners: 600 robots and 340 owners. The runs last 70 s before and 40 s after, and the later one used the central strategy, so the columns show only the size of each gain.

| message | first version | after | what changed |
| --- | --- | --- | --- |
| a search | 0.52 | 0.02 | It asked 8 stations every 2 s and all 340 after 4 s. A robot now also repeats each `Done` for a second. |
| a write to a keeper | 0.66 | 0.47 | Idle robots are struck off only with a write that is due anyway. |

On a hall with 12 robots and 8 owners, an owner granted again 5.5 to 23 s after a crash, and 8 s at the median, in 40 crashes. Most of that is the wait for vehicles to finish what they had begun, while they creep.

## What failed

- A call that went through a robot's last hearer had no way back, since only a search routed replies. Every question now travels as a search.
- A mute robot's request reached an owner beside a `Done` that it had said at a dock. It then kept that grant until its next dock. Requests that come by dock are now dropped.
- A robot held only two calls at once. After a power cut seven owners called it, and they took turns.
- A vehicle that stood behind a dead robot kept one step released, and so never answered. It now cancels that step when a call waits for it.
