# 2002. A robot that was added by the runbook delivered parcels with no vehicle

## How it showed
On a site with a real vehicle, "Add a robot" was followed word for word. Three or four of six tasks then read `delivered` though no vehicle had touched them, and `skerry status` found nothing wrong.

## Cause
`plan add robot` always wrote `kind = "bench"`, which is always trusted, and no station knew a stand-in from a real vehicle.

## Fix
On a real site `plan add` writes only the `kind` of the real driver, so the node can't start until somebody fills its table in. Stations [refuse a stand-in](../2160-stand-ins-and-real-hardware.md) that is started all the same, and `skerry status` names it.

## Test
`tests/runtime/test_stand_ins.py` and `tests/transfer/test_stand_ins_at_a_controller.py`.

## Cost
A stand-in reads the node files in its own folder at its start. The design's entry has the other costs.
