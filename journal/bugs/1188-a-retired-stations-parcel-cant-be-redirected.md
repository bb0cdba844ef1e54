# 1188. A retired station's parcel can't be redirected

## How it showed

The tester of the operator's tools found it. A carried parcel's only chute was full, and its station was retired. Every redirect ended with the advice to repeat it.

## Cause

A repeat is to be advised only where it can work. Only a task's own station took changes, and the client asked no other.

## Fix

The mirror that leads a retired station's ledger, its heir, takes them (`inherited_writes.py`). A redirect goes through the same recall of permits as at the station. Cancels and priorities get the final answer that the task's state implies. Stamps expire there, since the heir may change.

A client that gets no clear answer asks the other stations for an heir, for batches and removed stations too.

## Test

`tests/induct/test_inherited_writes.py` and `tests/client/test_retired_station.py`.

## Cost

A change that gets no clear answer costs a `GET /v1/station` at each other station for every try. Others cost nothing more.

## What was tried and failed

Nothing.
