# 4054. A full chute held a second parcel that had another

The tester of transfers found it. Two parcels on one robot were bound for a chute that filled. The second could have gone elsewhere, but stayed aboard for ten minutes.

Parcels took turns only if their chutes differed, so the robot only ever asked the way for the first. Now those for one chute take turns too, since a redirect can give any of them another. An untried parcel that is known to have other chutes goes first. Without that, a third parcel at a silent chute waited for two whole turns.

A redirected parcel may still wait for one turn of each companion, which is 80 s.

The tests are `test_a_blocked_chute_keeps_no_parcel_aboard_that_has_another` and the one after it.
