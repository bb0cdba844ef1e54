# 2160. Keeping stand-ins and real hardware apart

## The problem
Two defaults that suit a trial gave false deliveries on a real site. A belt with no driver was taken to present any parcel ([2001](bugs/2001-the-default-belt-presents-no-chosen-parcel.md)), and `plan add robot` wrote a trusted stand-in ([2002](bugs/2002-an-added-robot-was-a-stand-in.md)).
A user makes a site with `skerry init`, replaces `[vehicle]` in a robot's file, and expects that vehicle to deliver. No plan need be applied after that edit.

## Options
Only the last was built. The others were judged by reading.

| option | why not |
| --- | --- |
| A real vehicle refuses a driverless belt until the plan says `belt = "fifo"`. | It is safe, but every site that was made as above stops until somebody edits its plan. |
| A driverless belt is always first-in, first-out. | The first site of the README would ignore priorities, and stop after each cancel. |
| A stand-in is loaded only once every robot of the plan is known to be one. | A trial with one robot switched off would never work. |
| A stand-in is refused at every belt that has a driver. | That ends trying a controller's program against a model that follows the bench vehicle. Thirteen scripts of earlier bugs work that way. |
| Stations learn that the site is real, and act on that. | Chosen. |

## The design
`Real` has three levels, and only rises. Its sources are the plan, a station's own driver, a chute's `AskDrain`, a robot's report, and the node files beside a stand-in's own.
Each induct station writes the level into its ledger's header, and reads the headers of the ledgers that it mirrors. So the level outlasts a lost disk and spreads over the site, with no new message.
Each `Ask` carries the level. A stand-in refuses for good if that forbids it, and a real vehicle refuses until the station knows that vehicles are real. So no real vehicle picks by a trial's order.

A first draft sent the chute's level in `ChuteState`. That is repeated only for a few seconds, so a station that started later would have missed it. `AskDrain` is repeated until a station answers.

At first such a belt also gave up a head whose chute had been full for 15 s, as a declared first-in, first-out belt does. That stopped the stand until a person came, though the chute was soon emptied. It now waits, as it did in 0.4.0.

## Costs
- A real robot's report has one more byte.
- A blind stand stops once when the first real vehicle is heard, if anything was picked from it before. That includes the upgrade of a real site.
- A task that is being carried at that moment ends `unconfirmed`, unless a sensor has seen it or sees it arrive.
- A site whose only real part is a belt with a sensor gives one parcel to a stand-in, which ends `no_robot`. The stand-in is then refused.
- A site can't go back to being a trial.

## What remains
A stand-in that comes first to a driverless belt still reports a delivery, if the site's only real hardware is named on other machines and has never been heard. No node can tell that site from a trial.
