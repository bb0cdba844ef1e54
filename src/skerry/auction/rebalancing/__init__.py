"""Rebalancing: where a robot without a parcel should go, so that it is there before the parcel is.

Every station advertises its rate of arrivals and its surplus of robots, and every robot the dock or charger
that it is bound for (`adverts`, `demand`). From those, any robot can work out how much waiting it would save
at each station (`marginal_value`). It goes where that is most, less the cost of the drive (`rebalancer`), or
to a charger if the charge is worth more (`charging`). Since each robot maximises what it adds to one common
sum, every move raises that sum, and the fleet settles with nobody in charge. Stations advise robots of the
chains of moves that none would begin alone (`adviser`). `reachability` and `stuck_docks` deal with stations
that can't be heard, don't answer or load nothing. docs/auction.md gives an overview.

No promise rests on any of this: a wrong choice costs a drive.
"""
