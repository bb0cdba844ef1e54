# 161. Which waits pay, and a flood again

With [bids ahead](160-bids-ahead.md) we deleted every wait and pace of admission, and then put back what a flood showed to be needed.

## Admission
| rule, on virtual time | skewed-burst p99 | flood: parcels listed; longest disagreement |
| --- | --- | --- |
| no waits, and 8 unclaimed parcels for each station | about 0.53, 0.84, 0.60 s | 927; 0.62 s |
| 32 for each station | about 0.48, 0.61, 0.50 s | 1,656; 1.68 s |
| and listening for 60 ms, or 100, before listing over 16 | 0.61, 0.57, 0.57 s on other seeds | 828; 0.76 s, or 672; 0.53 s |
| 80 ms, judging by the four nearest stations | **1.35 s** on seed 12201, whose trailer had busy neighbours | 816 in the whole run; 0.73 s |
| 80 ms, judging by all stations that are heard | 0.58, 0.53, 0.61 s on 12201 to 12203 | 644; 0.65 s |

**Virtual time misled us.** As real processes on 8 cores the flood's longest disagreement was 5.1 to 6.7 s, against 3.8 to 4.4 s at 6b640fb8. News was so late that stations listed about 1,300 parcels before any saw a full table.
So a station again lists nothing while it saves a long run, and is paced afterwards, but only if saving was slow. The former pace went by the size of the backlog, which a trailer has too.

A smaller real flood (15 stations, 400 robots, 3 busy cores) then listed about 450 parcels in its first two seconds instead of 690, and 320 once a run counted as long from 12 tasks instead of 24. It still broke promise 3.
Its trace showed what we had not guessed: half the stations save their share in 0.3 s each, one after another, so each looks like a trailer. Direct bids are most of a listing's cost, so the limit of 32 unclaimed parcels is now the site's.
With that, one more such run listed 460 parcels and disagreed for 9 s, against 4 to 7 s before. The machine's load varied too much to compare those.
**Neither rule has been measured on a quiet machine,** for the flood or for what it costs a real burst.

## Each setting, switched off by itself
Each row is one seed. *Storm* is moving-storm.toml with its burst at 12 s and its split from 18 to 40 s. *Tight* is 112 robots at twelve stations whose rates change every minute.

| trial | change | result | kept |
| --- | --- | --- | --- |
| storm | none | longest disagreement 0.70 s, merge 1.14 s | |
| storm | no `churn_limit` | 1.40 s, 3.69 s | yes |
| storm | no `hold_down_s` | 1.34 s, 1.32 s | yes |
| storm | no `most_listed` | 1.30 s, 1.75 s, and 31% more bytes | yes |
| skewed-burst | half the `backoff` | 183 direct bids, and no quicker | yes |
| tight | none | mean wait 2.6 s, 46 renamings, 98% of claims kept | |
| tight | no passing on of a moved bid's parcel | 2.6 s, 75, 94% | yes |
| tight | `bundle` 1 | 2.8 s, 64, 92% | 2 |
| tight | no outbidding | 2.7 s, 58, 96% | yes, so that the better claim wins a merge |
| tight | no `aging` | the same history | yes; it acts only in overload, which was not tried |
| real-burst | bids corrected at half the margin, instead of at 3 s | 109 corrections instead of 232 | half the margin |
| a tenth oversize, two seeds | a margin of 6 s for parcels with requirements | their mean wait 19.1 and 11.5 s, against 17.2 and 11.5 s without the whole rule | no |

`list_with_bid`, `large_backlog`, `pace_s` and `tie_s` are gone, and so is the turn that a restarted station waited for.

## A fleet's start
On a lossy chain the latest logical time took 4.5 s for 30 hops. Sixteen halls are 108 hops wide, so the wait of 6 s could never have been enough. It now grows with the floor. No run of that size has confirmed it.
