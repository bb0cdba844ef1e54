# 3301: the parcel of a carrier that crawls is given up

**How it showed.** In fuzz seed 37330013, a parcel read `carrier_lost` though no fault had held its robot up for long. That breaks promises 1 and 7.

**Cause.** A ledger timed each trip at full speed. A vehicle with a scanner [crawls](2501-an-unconfirmed-robot-crawls.md) after a restart until it hears a station, and holds up those behind it. On a poor radio none of them can report that it is on its way.

**Fix.** With scanners, a lease also covers a crawl of 100 m, up to 15 minutes. So the parcel of a dead robot ends that much later. A longer crawl or jam that no station hears of can still cost a parcel.

**Test.** `tests/pilot/test_locks.py`.
