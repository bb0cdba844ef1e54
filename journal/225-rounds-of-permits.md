# 225. Rounds of permits

A row lists the permits of four incarnations, and a full list means that any may have had one. Released permits stayed in it. So at its fourth chute a carrier was turned away,
and its task ended `unconfirmed` with no crash at all (bug 762, in 2 of 800 sorting seeds).

## Options

Only the last was built.

| option | why not |
| --- | --- |
| A longer list. | An entry takes up to 36 bytes, and the largest row nearly fills its 820. A route can have nine chutes, and redirects have no limit. |
| Drop released entries in the join. | An old copy brings the permit back without its release. |
| Empty the list in one write, as `call_offs` frees the carrier. | Another replica may have granted a permit meanwhile, which the join then drops. The model shows it (`CLEAR_BEFORE_THE_CLOSE_COMMITS`). |
| Number each permit, and forget those below a mark. | It has no closed state, but changes what every stored permit means, and the path of every parcel. |
| **Close the round, and open the next once a closed value with no holder is committed.** | Chosen. It is the protocol of a redirect (journal 184), and shares its loop. |

A round is closed only when a new incarnation asks and two are listed, with no holder. So a parcel's first two chutes cost nothing more, and every second one after that costs two commits.
A permit that is granted without being listed must now be of the same round: a replica whose committed value is an old full list could otherwise grant one that the new round knows nothing of.

## Evidence

`chutes.pml` with `ROUNDS` lets either replica close the round at any time, beside a redirect. It has no error with two requests and no restart, and each of three rules, taken out, gives a counterexample.
Rounds were not searched together with restarts or a void. Stories take a parcel through ten permits, by redirects and by full chutes.

## What is given up

As with a redirect, a chute that crashes with a permit that was listed just as the round closed leaves it closed, and the carrier is turned away.
One released permit and three incarnations of the next chute still fill the list. Bug 390 stays too, since nobody recalls the permits of a chute that only restarts.
