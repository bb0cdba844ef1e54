# 4320. What a stand needs before it loads

## The problem
A stand has no sensor, so its station knows neither that a parcel has been put down (bug 4004), nor which parcel is first (bugs 2303 and 2140). Both gave a false `delivered` on a default site. Only the person and the vehicle can know these things.

## That the parcel is there

| option | why not, or why |
| --- | --- |
| Wait for a set time after the 201. | It is false for any slower person, and slows every faster one. |
| Pick again after an empty pick. | A parcel that was knocked off looks the same, and a vehicle with no sensor notices nothing. |
| Only reverse the manual's order. | A program that was written for 0.5.0 would go on giving false outcomes, with no sign. |
| A second request, which says that a saved parcel has been put down. | It keeps batches, and could check the order. But it needs a route, a stored field and a second scan for each parcel. |
| **The submission says `placed`.** | It was chosen. Nothing is stored, and an old program gets a 422 that says what to change. |

The word is required only under the risk `blind-stand`, which is a step of the upgrade anyway. Elsewhere every vehicle checks the barcode, so an early pick costs an `unconfirmed` and a stop, but gives no false outcome. A submission of 0.5.0 is still saved there.

To pick again after a pick that a load sensor shows to be empty was weighed once more, since it would spare those sites that cost. But the parcel may have been knocked off. The second pick then gets the next parcel, which a load sensor delivers as the first, and a reader takes to a reject lane.

## Which parcel it is
Two parcels that a person has swapped give the station the same signals as two in order. Stopping the stand after a 503 would miss a lost 201, two clients and a slip of the hand. So a stand loads only [a vehicle that checks the barcode](4301-identity-is-declared.md), unless the plan accepts the risk.

The station decides, from the `Ready` of the robot in its berth. The vehicle could refuse instead, but the station would then not know why, and could not tell the operator.

## A site at protocol level 1
It goes on as under 0.5.0. Its plan can't hold the acceptance, and its robots can't say that they read barcodes. So to enforce either rule would stop every stand for the whole of an upgrade.
