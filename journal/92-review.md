# 92. A review by reading

Nine people changed about 500 files side by side. Someone who wrote none of it then read every change to an existing test,
to the checker and to the fuzzer's bounds, and read the auction, the radio, the induct station, the plan, the channel and the ledger for bugs.
Each bug below had a failing test before it was mended.

## Bugs that the fuzzer could not have found
| what happened | why the fuzzer missed it | test |
| --- | --- | --- |
| One datagram or frame of 1.1 kB, **with no key**, crashed any node. A plan's messages are read before they are authenticated, and 1,000 nested arrays in an unknown field exhaust Python's stack. The channel and the interlock had the same fault behind their keys. | Random bytes never nest that deep. | `tests/plan/test_exchange.py`, and the channel's and the carrier's |
| A halted robot crashed when its logical clock jumped by over 355 s, after a long pause or on meeting an older fleet. The churn of claims was faded *backwards* to the time of its last review, and the exponent overflowed. | Its runs are a minute or two old, so clocks never differ by much. On a site they differ by months. | `tests/auction/test_radio_abuse.py` |
| A node could loop for ever. A reply with 16 reports and 16 adverts needs more framing than was allowed for, and the loop that trims a frame only trims records. | It takes hundreds of robots, and a frame that is full to the byte. | `tests/auction/test_codec.py` |
| A station ran out of epochs. Each redirection takes 8 of 65,535, and the fleet never forgets one. After about 8,000 the station listed nothing more, through any restart of its own. | Too long. | `tests/auction/test_radio_abuse.py` |
| After the end of logical time, robots skipped the half second of listening, took unheard stations for long silent, and left their parcels to go and look. | Too long. | the same |

For the epochs there were three ways. A wider field changes every record. Comparing epochs modulo 2^16 would end "keep the greater", which is the whole of consensus.
We took the third: a station near its last epoch moves the clock to 5 s before the end of logical time, where the whole fleet starts afresh anyway.
That costs a cold start of the auction. A robot that was out of earshot brings the old epoch back and causes another. It is tested on four nodes only.

The second bug suggested an experiment: 500 fuzz seeds in which each new logical clock starts 0, 10^3, 10^6 or 10^8 s ahead. With the fix, all passed.
Of 1,500 more, none crashed or gave a wrong answer, but four failed. Three ran out of time with parcels waiting: two on the shortest batteries, and one whose only robot
slowed from 26 s a parcel to 53. In the fourth, at 30% loss, a station disagreed with its group for 2.5 s. The last two pass with ordinary clocks. The fuzzer should draw such clocks itself.

Those four were traced later, as far as that could be done: neither their seeds nor the draws of their clocks had been written down. The experiment was repeated on the first seeds that have a 100 s battery, one robot or 30% loss.
At commit a69540c5, none of over 800 failed in any of those ways. One, seed 829, failed in another, by an `unconfirmed`, and was not traced.

| failure | what was found |
| --- | --- |
| the slow robot | Seed 3127 showed a like slowdown, whose cause was still there. It is [bug 331](bugs/331-a-jump-makes-every-station-seem-silent.md), and is fixed. |
| the disagreement of 2.5 s | Not reproduced. It needed clocks far apart, which fits [bug 63](bugs/63-a-jump-of-the-clock-ends-every-lease.md), fixed since, but that is a guess. With that fix, 145 seeds with 30% loss and such clocks passed. |
| the two on the shortest batteries | Not reproduced. The charging had been mended at about that time (see the last row below). With the code of today, 97 seeds with such batteries and clocks passed. |

Later still, seed 829 passed with five different draws of clocks, so its `unconfirmed` can't be traced either. The fuzzer now draws such clocks, and judges promises 3, 4 and 5 while the site is changed ([checker.md](../docs/checker.md)).
Its plans had never changed the key that the radios use, and from seed 350,000,000 on they do. Of 114 such seeds, 79 changed the site, 46 the key by a careless operator's plan, 26 had 25 robots or more, and 40 had clocks far apart. None failed.

A wrong guess: the test of a replayed greeting first allowed 1.75 times the quiet traffic, and measured 1.85. It now holds the greetings to the ration that the transceiver states,
and the total to twice the quiet traffic. Without the ration there are twelve times as many greetings as allowed.

## Tests and checks that had become more lenient
| what | what was done |
| --- | --- |
| The checker excused every later 503 once any three replicas had *ever* lost a disk or been retired, even hours apart. | Restored: the losses must overlap. A disk is lost until its replica could have caught up, and a retired one until it is replaced. |
| The explorer no longer struck messages about other stations' ledgers. The same change silently disarmed the power cut of two other tests, which then failed. | Restored for single faults, and the two tests mended. The search with two faults stays narrow, since it takes minutes otherwise. It passed once in full. |
| A test of a hash bucket that *never* shows a difference became one that hides it twice. | Fair, since salts now change the hash. But nothing tested the salts, so `tests/auction/test_records.py` now does, on real collisions. |
| A parcel needs no outcome if every robot is flat or down. A fleet could earn that excuse by never charging. | Kept, since the finding says "not judged". It was used in 13 of 398 cases with batteries, and in all of those the robots started with at most 30%. |
| Cases that change the site are not judged on promises 3, 4 and 5. | Kept, as those promises don't cover changes. So only about half of a campaign's seeds count for them. |
| The fuzzer loses two disks only on sites of five stations or more, though the promise is made from four. | Run once on 261 cases with four: no wrong answer. Two cases failed for their batteries, and pass since the charging was mended. |

Four relaxations were proposed during the review. Three mended a check that was wrong: an eject station can't listen for a carrier while it is paused, nor while it is down again, and the fuzzer's operator
gave a lone station its own old disk without saying so. The fourth would have let a run with a flat robot go on past its time limit. It was refused, because it was not as strict as what it replaced.
