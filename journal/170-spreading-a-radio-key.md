# A new radio key: both for a minute, or a clean break

## The problem
A node that had a new key accepted no other. So nodes that lacked it were unheard, and views differed (bugs 330 and 420). Four rules narrowed that: a robot held its bids back if a station or all its neighbours
had a newer key, or a record told of a later plan, and records rode six more times. A fifth had stations confirm their listings after a change of key, and left bug 460.

## Options
| way | verdict |
| --- | --- |
| Each plan also carries the next key. | A node that is removed knows that key too, and two quick changes outrun it. |
| Nodes send under the old key for a while, and then all switch. | A node that restarts meanwhile has only the new key. It would be deaf, or make the whole fleet switch early. |
| **Nodes tag and accept both keys for a minute.** | Chosen. They tagged under both already. A node that restarts loses only its links to those that lack the plan. |

A revocation can't wait, so it ends every former key at once, in both directions. The plan names the last version that did so, for the robots that skip it.
That clean break made a simpler cure for forgeries sound: **a node forgets every listing but its own.** It then hears only nodes that have forgotten too, so nothing forged comes back.
All five rules are gone.

## What it costs
- While a revocation spreads, the two sides are islands, and their views differ. With 330 robots that lasted 2.6, 2.8 and 3.7 s, which the checker counts against promise 3, though not 4. The old rules mostly prevented that.
- Each node learns the listings anew, as after a merge. In a story of three nodes the claims are back within a second.
- Removing a node by `plan apply` is no longer a revocation, or each routine removal would cost the above. So a captured station now takes `keys rotate --now` as well.

The tests of all three bugs pass. Of 80 fuzz seeds that change the key, none broke a promise.

Later we took the third point back for induct stations. Version 0.2.0's threat model tells an operator to shut a captured one out by removing it or giving it a new key, and that has to keep working.
So those two changes are revocations again. They are rare, and the price is the 3 s of disagreement.
