# 2007. `/metrics` shows destinations to anybody

## How it showed
A request with no token was shown `skerry_destination_deliveries_total{destination="Mrs Example, 1 High St"}`.

## Cause
`/metrics` needs no token, and that metric's label is a client's own text. No other label is.

## Fix
The metric is left out unless the request has one of the site's tokens. Asking for a token on the whole page would have silenced every site's alerts at the upgrade.

## Test
`test_a_wave_is_sorted_past_a_full_chute_and_a_drained_one` asks with no token and with a wrong one.

## Cost
A Prometheus that plots deliveries by destination needs a token that can read.
