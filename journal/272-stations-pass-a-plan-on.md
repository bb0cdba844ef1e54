# 272. Stations pass a plan on

**The problem.** `skerry keys revoke` failed on 40 induct and 300 eject stations if the operator's computer had a quarter of a core. It sent each station 57 pieces, and each voter 57 more.
It also asked all 340 again five times a second, and checked each answer with an X25519 exchange. A slow computer did nothing else.

The plan holds no secret in the clear and is believed for its signature, so who passes it on changes nothing in the threat model. A revoked robot has no key wrapped for it.

| change | what it gains by itself |
| --- | --- |
| A voter puts the seal on the body that it has accepted. | The command sends 40 pieces for 2,280, and all 40 adopt within 0.07 to 0.15 s. The induct stations' head start of 0.5 s is gone. |
| Each induct station offers the plan to its share of the eject stations. | The command sends none of their 17,100 pieces. |
| A round goes only to those whose answer is lacking, a repeated stamp is not proven again, and a round ends once it is complete. | Two proofs for an eject station, where each round took one. |
| The command imports neither the nodes' logic nor HTTP, and reads no ledger for a risk that is accepted. | Imports take 0.19 s for 0.77 s. |
| An eject station asks for up to 16 pieces at once, and a holder keeps its pieces cut. | 5 round trips for 57. The stations together use 15 to 20 CPU seconds during the command, for 23 to 28. |
| Only the robot's table of `site.toml` goes through tomlkit, and that after the stations have the plan. | The whole file took 0.25 s. |
| The command gives the ballot to about the square root of the voters, and names one of those to each other. | 399 pieces for 2,280, and about 0.15 CPU seconds. Without it, this cost grows with the square of the site. |

The command serves whoever is left after a second without progress, so a site whose stations can't reach each other still gets the plan.

**Figures.** All 340 stations ran on 24 cores of one machine that other work kept busy, and the command shared one core with three busy loops.
Times are from the command's start until the last station has logged the plan.

| code | load on 32 cores | last induct station | last eject station | the command ends | its CPU |
| --- | --- | --- | --- | --- | --- |
| the first four changes | 80 | 2.5 s | 5.1 s | 6.5 s | 1.3 s |
| the first six | 70 | 2.7, 2.8, 3.2 s | 3.4, 3.6, 4.3 s | 4.0, 4.2, 5.0 s | 0.8 to 1.0 s |
| the first six | 180 | 3.0 to 3.3 s | 4.7 to 5.4 s | 5.4 to 6.2 s | 0.9 to 1.0 s |
| all | 300 | 3.0 to 3.4 s | 5.6 to 6.4 s | 6.1 to 7.4 s | 0.7 to 0.9 s |

One second is out of reach from a quarter of a core: starting Python and importing take 0.75 s of it.

**A wrong guess.** The pieces looked like the whole cost. Once they were gone, imports and the editing of `site.toml` were more than all the rest.
