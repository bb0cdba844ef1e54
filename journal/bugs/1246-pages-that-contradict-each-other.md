# 1246. Pages contradicted each other (partly fixed)

## How it showed
A reader who listed the promises found a dozen pairs of sentences that could not both be true.

## Cause
A fact was stated on two pages, and a change reached only one.

## Fix
Where a page had an exception to a promise, the promise stands, and the exception is named as an open bug.

| subject | what the pages now say |
| --- | --- |
| promise 7 | It has no exception, and each jam is a bug. |
| a ledger that can't commit | It loads nothing. |
| a carrier that reports its drop too late | That is a case of bug 1168. |
| `delivered` with no sensor; a second pickup with no mirror | They are bugs 1122 and 1127. |
| a belt whose last places are being saved | It answers 503, since it is full only once they are saved. |
| when a parcel drops | It drops when the lift ends. |
| an emulated fleet | The API works on it, and `plan` and `keys` don't. |
| status 1 of `plan apply` | That change was not made, but an abandoned one may have been completed. |
| a robot's memory | Passing the bound is a bug. Long runs have not been measured. |
| the targets of allocation and belt wait | The stricter stand: 0.5 s, and 1.3 times the central dispatcher's. |
| the audit's B14, C4, C18 and C33 | The first three have lost exceptions that no page makes. For a redirect, P11 has replaced C33. |

## What is open
Promise 1 calls an outcome final, while `docs/integration.md` admits that a sealed ledger may turn one of its last seconds into `unconfirmed`. The promise stands, and the breach has the cause of bug 1126.

## Test
None can compare two sentences. `tests/test_documents.py` checks the links.

## Cost
None, since only pages changed.
