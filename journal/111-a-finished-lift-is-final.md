# 111. A finished lift is never ordered again

## The problem
A VDA 5050 vehicle has two ways to tell of a lift: its action is `FINISHED`, and `loads` changes. If `loads` still disagreed after 3 s, the pilot believed `loads` and ordered the lift again.
A pick is not idempotent. A vehicle that always says `loads: []` picked twelve times for one parcel, and one whose sensor lagged could put a parcel down the next one's chute ([bug 613](bugs/613-a-sensor-that-lags-for-long.md)).

## The options
| option | result |
| --- | --- |
| Wait longer | It only moves the limit, and does nothing for a vehicle that always says `[]`. |
| Believe the action | A pick that moved nothing reads `picked_up`, and later `delivered`. |
| Believe neither | No wrong answer, and no second pick. A person may have to look. |

## The choice
While `loads` contradicts the finished lift of the present order, the pilot gives no order and reports no result. After 3 s the vehicle counts as halted, and the log says why.
It goes on if `loads` catches up, which the tests try with lags of 2, 5 and 100 s. If the vehicle is restarted instead, nobody knows what is aboard: it visits a reject lane, and the task ends `unconfirmed`.
The vehicle that always says `[]` now picks once.

Only the first disagreement after a lift counts. Once `loads` has borne a lift out, a later change is a load that came or went by other means, as before.

## `ignore_loads`
Such a vehicle would halt at every parcel, so its file can say that `loads` means nothing. It is then treated as one with no sensor.
That is off by default, since a real sensor is the only thing that shows a lift which moved nothing. It is not detected, because a sensor that has failed looks the same.
