# 3252. The sorter jammed with two load positions

## How it showed
On seed 901, sorter.toml came to deliver less than with one position, and had 39 long stands.

## Cause
The floor has three parking cells. Carriers that a busy chute turned away drove round in its aisles, and after the load the whole idle fleet drove to those three cells.

## Fix
Such carriers wait on quiet road, and only a few robots look for scarce parking. [Entry 3250](../3250-overload-and-lights.md) has the rules and their figures.

## Test
`tests/traffic/test_overload.py`.

## Cost
A parcel for an overloaded chute may spend up to 90 s at a time at the floor's edge.
