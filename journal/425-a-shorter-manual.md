# 425. A shorter manual

The manual had grown to 28 pages and 330 kB, and the changelog to 16 kB. Each feature and fix had added its sentences, and each attempt to stay short had compressed them, until many could be read only by somebody who knew the code.
Figures stood on a dozen pages. Some statements had gone stale unseen: the ledger's page said that parcels are handed out while a ledger can't commit, which had ceased to be so.
The guide to the API had given the wrong port since version 0.2.0, because its test ran every example but the one that sets the site up.

## What was chosen

The pages are now ordered by the reader's job, and have about 160 kB. They became shorter by leaving things out, and not by compressing sentences.

| left out | where it is |
| --- | --- |
| Measured figures | [426](426-figures-from-the-manual.md), and the current ones in the results |
| Mechanism, and corners that need several faults at once | The modules' docstrings, and [427](427-fine-print-of-the-stations.md), [428](428-fine-print-of-the-robots.md) and [429](429-fine-print-of-the-checker.md) |
| Options, fields and metrics | `--help`, `/openapi.json` and `/metrics` |
| What a refusal's own message explains | That message |

The eight promises keep their content and nearly all their words, and the guide to the API keeps every example that a test runs. The old pages are whole at commit ab7720e5.

## Options

- **Folders for the five jobs** would have changed every link from the code and the journal. An index gives the same order.
- **Settings described in the generator** would have been a second place to forget. Their meanings are docstrings under the fields, and a field without one fails a test.
- **Generating all the bounds** was not possible, since most of the old page was arguments about why a wait ends. The bounds that a user can meet are read from the constants, and the arguments are in 427.

The link test now also covers the journal's links into the manual, and the pages that code and units name. Several of the former had been dead since the known issues left the README.
