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

## What was left
Vehicles that were named only on their own machines made the site real only once one had been heard, and a stand-in could deliver before that. A real vehicle now [starts only under a plan that declares it](../4380-safe-defaults.md), so a stand-in and a real vehicle never work under one plan. `skerry up` refuses a folder whose files the plan doesn't declare. The cost is one `plan apply` after the files are edited.
