# 4723. A parcel is given up since the robot of its loading has run flat (open)

**How it showed.** At 7b1f0314, fuzz seed 500001322 broke promise 1. A parcel ended `no_robot` on a belt that saw it, while other robots were free. Later changes of timing have hidden it, and no test shows it.

**Cause.** The station's disk failed as it ordered the loading. It called that off after 3 s, but could not store or send the call-off, and then crashed. After the restart its ledger named the carrier, so the lift may have been ordered. The belt could not withdraw a parcel, so only that robot could take it. The robot had to charge first, and ran flat in the line of the only charger. The station gave up 30 s later.

**Why it is not fixed.** Only the vehicle's word says that it will never lift, and a second pickup is worse than a parcel that is given up. docs/transfers.md describes this end. The checker accepts it if the robot had other work in between, but not if it had to charge, and it has not been changed.

**What might help.** A recovery that hears from every replica could tell that a carrier was never committed. That would mend this seed, but not a crash just after the commit.
