# 4450. One rule for a chute that can't take parcels

A gate that was not clear, a mouth at which drops failed and a dead dock link each held a whole fleet (bugs 4052, 4451 and 4224). Belts, tours and status already went round a full chute.

| option | verdict |
| --- | --- |
| Each induct station judges each chute. | Every belt would lose a robot before it knew, and the rule would lie in several places. |
| A new state on the wire. | It needs a protocol level, and every reader would treat it as full. |
| The chute counts as full, and says why in its fault. | Chosen. `eject/chute_faults.py` has the rule, and 0.5.0's stations understand the news. |

A gate shows when it has been mended, but a mouth and a dock link show that only to a robot. So such a chute rests for two to five minutes, and is then tried again. Only the time from its first failure to its latest counts towards `chute_full_s`, so a rest alone gives no parcel up.

One robot's failures can't tell its lift from the chute. If they counted, a broken lift would take a sound chute out of service. So the chute is blocked only until it has called that drop off, and rests only once a second robot has failed. After three failures the parcel goes to the reject lane, which tests the lift.

A carrier's complaint reaches the chute as a `Suspect` about itself, which an eject station of 0.5.0 ignores.

Nothing limits a trial to one robot. While the fault lasts, each trial may hold several.
