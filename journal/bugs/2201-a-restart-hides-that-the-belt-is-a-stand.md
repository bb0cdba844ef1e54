# 2201: a restart hid from a vehicle that its belt was a blind stand

**How it showed.** In fuzz seed 1,000,000,587 a vehicle repeated a failed pick seven times. It knocked its parcel off, and then lifted the next task's.
The plan had the default belt, and the station had restarted after the vehicle had agreed to the loading.

**Cause.** A station takes up the loadings in its belt's file as it starts. Only afterwards does its ledger tell it that the site is real, which makes the default belt
a blind stand. So the order of such a loading never said that the pick must not be repeated. No release had this, since both rules are new.

**Fix.** The belt marks an order as one at a blind stand whenever it is about to send it (`InterlockedBelt.result`). That also covers a new plan that comes during a loading.

**Test.** `tests/sim/test_stands.py` crashes the station at its first order. **Cost.** One more check at each step of a loading.
