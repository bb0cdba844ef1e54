# 2280. The hub's own labels

**Problem.** People know a chute as CH-LEEDS-01. Skerry knew it only as eject-3, so every sort plan and warehouse system needed a table of its own.

| where a label lives | why not, or why |
| --- | --- |
| In place of the name | Frames and ledgers use numbers that come from names, and released programs read names in answers. Not built. |
| Only in the client's `endpoints.json` | Plain `curl` could not use it, and two clients could disagree. Not built. |
| **In the signed plan, resolved where a request comes in** | Chosen. In the first version (commit e0382b6b), 940 labels took the plan from 60,193 to 63,057 bytes. A plan without any has the same bytes as before. |

Pydantic's validators can't be given the station, so the middleware puts the labels in a context variable. Every route that takes a name then takes a label, with no change to the route.
The client resolves an induct station's label itself, since it needs an address. A chute's goes to the station as it is, so a new one works with an old file.
A sort plan is the exception. If any word were let through as a possible label, `YORK,13` would no longer be refused with its line. So `SortPlan` is given the labels.

**A renaming must not make an answer false.** If an old label simply stopped working, a client that repeats a saved submission would get 422, and believe that nothing was saved.
So a plan keeps each node's former labels, and they go on working. Forbidding any reuse, as for names, would keep a replaced robot from having the number that is painted on it.
So moving a label is a risk that the operator accepts by a flag.

**Showing them.** The commands and the console put the label beside each name in a message, by one substitution that leaves commands, options and file names alone. Tasks are labelled field by field, since a barcode may look like a name.
