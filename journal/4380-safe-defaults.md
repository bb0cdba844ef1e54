# 4380. Safe defaults on a real site

## The problem
`skerry init` with two real vehicles asked for nothing. It signed a guessed data sheet, put the operator's token into the clients' file, and left TLS off on any network. The console admitted whatever came from loopback. All options below were judged by reading, and only the chosen ones were built.

## The data sheet
| option | why not |
| --- | --- |
| `init --data-sheet FILE` | It adds a second format, and nodes would still need a rule for a plan without a sheet. |
| Keep the guess, and crawl | A crawl is safe only for the body that it assumes. |
| **`init` signs a plan with no sheet, under which no vehicle starts, and `plan apply` signs only a stated one.** | Chosen. |

A lone vehicle has nobody to touch, and stand-ins have no bodies, so neither needs a sheet. `eject_radios` has to be stated with it, since neither value is a safe guess.

## Tokens
`endpoints.json` has a `submit` token on every site. Keeping the operator's there during a trial would have broken fewer scripts, but copies of that file outlive the trial.
The client takes `api.token` if it lies beside `endpoints.json`, so commands and programs in the site's folder work as before. It does so only while `site.toml` lists that token: an operator of 0.5.0 who has changed the token has left a dead one there.

## Plain HTTP
The commands that write `endpoints.json` refuse, and the client does not. A client that refused would have stopped every warehouse system at its upgrade, and would not have covered other programs.

## The console
A `read` token in the printed address would have been a third token of the plan, and a secret that outlives the console. A key that is made at each start allows only looking, and needs no plan.

## Trial or real
A real vehicle starts only under a plan that says so, which `runtime/launch.py` checks at each start and each plan. That replaced the reading of other nodes' files, and the traffic control that nodes added by themselves.
Stations still learn from reports and ledger headers that a site is real. A robot of 0.5.0 can run under a trial's plan, and is loaded only by a station that has learned that. The header is also what stops a stand once when a trial becomes real.
