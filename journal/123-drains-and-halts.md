# 123. Drained and halted robots

## A station that starts reads the drains first
[Bug 574](bugs/574-a-drain-that-the-mirrors-missed.md): a station and its mirrors can all have missed a drain.

- **Serve nothing until a read quorum of all stations has answered.** A station of 40 could then save nothing while half of the others were down.
- **Read each robot's state before its first loading.** That is 78 messages for each of 24,000 pairs of a robot and a station at full size, with the loading held back meanwhile.
- **One read at the start, which holds up only loadings (chosen).** The station reads its own service state, and the others answer that only once it has echoed all that they know. No message is new.

Its parcels are off offer meanwhile, or it would draw robots that it can't load. The cost is on sites of over six induct stations: one of 16 that restarts while 12 are down still saves tasks, but loads only once 9 run.

## A drained robot stays away
[Bug 380](bugs/380-a-drained-robot-comes-back-for-an-ordered-loading.md): a station that can't know whether it has sent a `Go` goes on ordering the same vehicle, which came back though it was drained. Somebody may be working on it.

The `Go` is also the question, so the station can't just fall silent: a robot that is drained in its lift must still be heard. So its `Go` has no ticket while the robot is drained, or while the station has not yet read the drains, and renews no hold.
The vehicle refuses too, since a station behind a split may not know. It also confirms no loading, so one that can still be called off goes to another robot. Each side has a test in which only it knows.
The cost is a task that ends `unconfirmed` with its parcel on the belt.

## A halted robot's intent expires
[Bug 587](bugs/587-a-lone-halted-robot-counts-as-about-to-arrive.md) proposed that a robot should count as stalled once it hears others drive. But the robots that matter are those that it seldom hears.
So after 60 s any halted robot names no dock, and keeps its claims. A fleet that stands still changes no view by that.

One robot was stopped beside a belt, and two had steady work 59 m away. The table gives the time of the pickup of a parcel that came at 30 s, for seeds 1 and 2.

| radio range | before | after |
|---|---|---|
| 53 m | 210 s, 329 s | 164 s, 111 s |
| 55 m | 83 s, 72 s | 81 s, 72 s |
| 57 to 65 m | 72 to 81 s | the same |

The first attempts to reproduce it failed. In range, the claim brings a robot whatever the intents say. Out of range, nobody comes until the search for an unheard station, with or without the stopped robot.
