# 3203. A parcel that had left its belt kept its place

## How it showed
The audit's check C5 saw a 429 with a place free, for up to 8 s after the restart of a robot that was killed in a pick ([2980](../2980-auditing-bundles-and-pauses.md)).

## Cause
Every loading in doubt counted towards a full belt. It stays in doubt until the vehicle tells, or for 14 s, though the belt's sensor has seen the parcel pass. That doubt is about who has the parcel, and not about its place.

## Fix
A loading that has lasted as long as a lift takes, and whose parcel the belt has seen pass, holds no place.

## Test
`test_a_dead_robots_parcel_keeps_its_place_only_until_the_belt_has_seen_it_pass`. In its control the parcel has not moved.

## What is left
A belt with no such sensor can't know, and keeps the place until the vehicle tells.
