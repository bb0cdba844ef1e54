# Excusing silent robots from an owner's roll call

This design was modelled (`LICENCES` in `tests/grants/grants.pml`, as of commit f3c79fae). [A roll for each owner](2540-an-owners-roll.md) was built in its place.

## The problem

An owner that restarts [waits for every robot](2240-grants-at-crossings.md#the-roll-call). A large fleet always has one that is off, dead or mute, so after its first restart an owner would seldom grant again without a person.

## The options

| option | writes to a quorum | a robot that fell silent earlier | needs a person |
| --- | --- | --- | --- |
| The roll call alone | none | blocks every owner that restarts | always |
| A drained robot promises to ask no more | one for each drain | blocks, unless it was drained first | for each crash and each mute radio |
| A quorum records which robots each owner has granted to | two whenever a robot passes through an owner's area | blocks the owners near it | for each crash |
| **Licences** | three for each time that a robot falls silent and returns | blocks only an owner whose grant it holds | seldom |

The second is also unsafe by itself, since a robot that restarts with an old disk has forgotten its promise. Only the last was modelled, and none was measured.

## Licences

The idea is to ask the owners while they still know. When a robot falls silent, each running owner can say for certain whether it holds a grant.

Each robot has a *licence*: a number and a phase, which a quorum of induct stations stores as it does a drain. Both only advance. Every robot begins with its licence closed.

1. When a station hears a robot whose licence is not *valid*, it stores the next number as valid, and then tells the robot. Each `Ask` carries that number.
2. When a robot has been silent for a while, or is drained, a station stores its licence as *closing*. A wrong guess costs only a new licence.
3. Only then does it ask every owner to *vouch*. An owner vouches if it has no open grant of that robot, and its own roll call no longer waits for that robot. From then on it grants nothing under that number.
4. The station stores the licence as *closed*, with the owners that have not vouched.
5. After a start, an owner reads all licences from a quorum. It grants nothing under a number that is closing or closed. Its roll call leaves out each robot whose licence is closed, if it has vouched for that.

So a new site needs no roll call, and a robot that is mute from the start is never on the roll. After a power cut, only robots that fell silent in the cut, or just before it, are waited for.
A dead holder still blocks its own crossing, and its owner's restart. A change of a crossing's rule still needs every robot, since a main axis needs no licence.

## What the model shows

It has one owner that restarts twice, and two robots with one request each. One robot has two licences in turn. No contact is reached in 1.2 million states, and the owner does grant without an answer from the silent robot.
With two requests each, the run did not end in 25 s. The quorum is taken as one register that loses nothing. The model finds a contact for each of these bugs:

- A licence is closed on silence alone.
- A restarted owner goes by an old copy of the licences.
- An owner vouches before the closing is stored. It then restarts, and grants under that number again.
- An owner vouches before its own roll call has reached that robot.
- An owner grants under a number for which it has vouched.
