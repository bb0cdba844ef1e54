# 345. The hub's own labels

**Problem.** People know a chute as CH-LEEDS-01. Skerry knew it only as eject-3, so every sort plan and warehouse system needed a table of its own.

**Where a label lives.** None of the losers was built.

| option | why not, or why |
| --- | --- |
| Labels replace names | Frames and ledgers use numbers that come from names, and released programs read names in answers. |
| Only in the client's `endpoints.json` | Plain `curl` could not use them, and two clients could disagree. |
| **In the signed plan, and resolved where a request comes in** | Chosen. 940 labels take the plan from 60,193 to 63,057 bytes. A site without any has the same bytes as before. |

Pydantic's validators can't be given the station, so the middleware puts the labels in a context variable. Every route that takes a name then takes a label, with no change to the route.
The client resolves an induct station's label itself, since it needs an address. A chute's goes to the station as it is, so a new one works with an old file.
A sort plan is the exception. Were any word let through as a possible label, `YORK,13` would no longer be refused with its line. So `SortPlan` is given the labels.

**A renaming must not make an answer false.** If an old label simply stopped working, a client that repeats a saved submission would get 422, and believe that nothing was saved.
So a plan keeps each node's former labels, and they go on working. Forbidding any reuse, as for names, would keep a replaced robot from having the number that is painted on it,
and make two swapped rows of an inventory permanent. So moving a label is a risk that the operator accepts by a flag.

**Showing them.** Messages get the label beside the name by one substitution, which leaves commands, options and file names alone. Tasks are labelled field by field, since a barcode may look like a name.
