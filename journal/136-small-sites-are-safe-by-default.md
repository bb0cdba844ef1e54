# 136. Small sites are safe by default

## The problem
Bugs 71, 79, 108, 373, 415 and 442 have one cause. If every copy has gone back, the site looks as it did at the backup, when it had to serve. Their entries each give two histories that no node can tell apart.
The one attempt to mend 442 inside the ledger lost tasks in four new ways (556 to 559). Yet the commands led an operator into these states with no word: `plan apply` exited with 0 for a growth whose ledgers could not move, and `init` made a site with no mirror.

## The decision
Nothing changes in the nodes. The commands keep a site out of those states, unless a flag names the risk.

| change | what it gains by itself |
| --- | --- |
| A growth needs the eject stations that the move will wait for (`no-witnesses`). | 442's story, a growth with the first chute off, is refused. The check and the nodes share one function. |
| The same plan replaces every API token (`old-tokens`). | 71's story gives 401 and not 404, even to `curl`. The clients are the only party that was not restored. |
| `plan apply` exits with 3 until the ledgers have moved. | An operator knows when a disk may be lost. |
| `single-copy`, at `init` and when a plan shrinks. | 79 and 108 need a request. |

## Where the new tokens come from
| option | outcome |
| --- | --- |
| Random, and printed after the vote | A command that dies after the vote, or whose plan another command completes, locks every client out. |
| Random, and written to the folder before the vote | The folder would hold the secrets of plans that were never chosen. Another copy of the folder could not get them, and two operators would propose different plans. |
| **An HMAC of the old token's hash under `plan.key`** | Every repeat and every copy of the folder gets the same ones, with nothing stored. Whoever has that key can already make any token. |

## How "done" is known
The added stations can start only once the plan is made, so the first `apply` can't finish a growth, and a repeat must know that one is under way. A marker in the folder would be missing from its other copies. So the plan has `grown_at`.
At that version the command needs proof from every ledger's first replica. At a later one it fails only if it sees a ledger that is too small, since otherwise one dead station would fail every later change.

## What is left
The five rows in the table of limits. One guess was wrong: two first stations that are both restored before their ledgers have moved don't say `lost`, as a lone one does.
A site that seems never to have started grows with its tokens. The command can be wrong about that only if all its stations are stopped, on this very machine, with their disks in another folder.

The tests that expected 442 to fail now run the same restores after the move, and assert that nothing is lost. The audit's growth stories keep their old tokens, so that they ask as much of the witnesses as before, and `restored-to-before-its-growth` tells the default.
