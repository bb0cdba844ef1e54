# 3100. A manual by the reader's job

## The problem
At a32d9c24 the README, the architecture and `docs/` had 464 kB, and the changelog 39 kB. Every fixed bug had added its corner to a page, and pages had been kept short by compressing sentences. A reader met such lines as "So does a mirror that reaches too few others", in the middle of a parenthesis about a third case. The ledger's page alone had 36 kB.

## The options
| option | result |
| --- | --- |
| Edit each page down | Not tried, since most sentences would have had to go or be rewritten anyway. |
| Write each page afresh, and drop the rest | Not chosen. The ledger's rules, the bounds and the checker's excuses were written down nowhere else. |
| Write afresh, and move the full rules here | Chosen. The manual is under 200 kB, and the changelog under 10. |
| Merge the pages into about twenty | Not chosen. Some 70 comments, tests and messages name pages, and a small page on one topic is easy to find. Five pages were merged away, and two are new. |

A page keeps what its reader has to do or decide. It leaves out cases that need several faults at once, and what a message, `--help` or the OpenAPI schema says at the moment of need. `docs/promises.md` got headings and lists, and kept every clause.

Entries 3101 to 3111 have the sections that were cut, as they stood. They are as hard to read as before, and they will age.

## The reference of settings
`tests/settings_page.py` takes each key, default and range from the records that read the files, and a test fails when the page is stale or a key has no meaning. The meanings are written on the page. We did not take them from the fields' comments, since many fields have none, and others continue the comment before ("... but no sooner than this"). So a meaning can still go stale unnoticed.
