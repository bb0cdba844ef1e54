# 3351. A solid robot runs flat while fuller ones take its charger

This bug is fixed where the others are empty.

## How it showed
After [a change to rebalancing's settings](../3351-rates-and-settings.md), a carrier ran flat in a test with five solid robots, one charger and a full chute.

## Cause
Solid robots have no queue at a charger. One that finds it taken rests nearby and comes back, so the quickest gets it. The carrier lost it three times in 80 s, once to an empty robot with three times its charge.

## Fix
An empty solid robot that must recharge stays away from a near charger while another with less than half its charge is about to get there (`auction/rebalancing/charging.py`).

## What is left
Carriers still race each other for a charger, and a robot that is not heard gets no such turn. We have seen no robot run flat from either.

## Test
`test_a_solid_robot_leaves_a_charger_to_one_that_is_about_to_run_flat` in `tests/auction/test_charging.py`, and the solid case of `test_they_charge_with_their_parcels_aboard_if_the_wait_is_longer_than_a_battery_lasts`, which found it and is unchanged.
