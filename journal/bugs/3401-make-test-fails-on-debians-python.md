# 3401. `make test` failed with Debian 12's Python

## How it showed
On a fresh clone with Python 3.11.2, four tests of stored sites ended in a `TypeError`.

## Cause
They gave `TarFile.extractall` a `filter`, which Python has only from 3.11.4 on. The product unpacks nothing that way.

## Fix
All tests unpack stored sites through `tests/migration/stored_sites/unpack.py`, which sets the filter where there is one. `make test` passes with 3.11.2.
