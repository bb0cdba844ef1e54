# 4381. Revocations only grow

## The problem
A revocation travels inside a whole plan. So it was lost when its plan was ([1782](bugs/1782-an-offline-plan-overtakes-a-chosen-one.md)), and it could not be made while plans clashed ([1911](bugs/1911-the-advice-for-clashing-rivals-goes-in-a-circle.md)) or an earlier vote could not end ([4042](bugs/4042-an-interrupted-raise-blocked-every-plan.md)).

## When is a ballot settled?
It used to be settled by any plan of its version. The options were judged by reading, and only the last was built.

| option | why not |
| --- | --- |
| A plan says whether it had a vote. | Plans of level 1 can't. |
| Every ballot that the site's plan doesn't descend from is a rival. | The loser of two commands that raced would come back, though its operator was told that nothing had changed. |
| Stations keep their last ballot for good, and the highest wins. | Every change would fetch one more whole plan. |
| **A station keeps a ballot while it runs a rival of it. The command joins that ballot, unless a higher one of its version is known, or a majority is known to lack it.** | Chosen. |

The survey fetches ballots only if a station says that it has an unsettled one, so an ordinary change costs what it did. The vote checks again, for a ballot that was accepted after the survey.
A station of 0.5.0 forgets an overtaken ballot at its next promise, and so does one that loses its disk.

## Joining
Taking one plan whole in every join would be simpler, but would remove a sound station that only the other plan has. So a revocation first tries the nodes of all rivals, as before. If those clash it takes one plan whole, less what any rival has revoked, and less any name that a rival has in another place.
No join exists only if that leaves each plan without a belt or a chute.

## Test
`tests/admin/test_revocations_only_grow.py` mixes votes, killed commands, plans that were signed apart, and stations that pass plans on. It passed on 400 seeds. Without the rule for ballots, 10 of its 24 seeds lose a revocation.
