# 470. Taking over the work that CI refused

The work after c797c33e, up to 789a8952, never landed, because one test failed by chance (bug 1142). Its commits are lost. Commit e0382b6b holds its files as far as they were recovered, and is merged with `-s ours`.

Its bug fixes were picked out of that tree, with their tests.

| taken | entry |
| --- | --- |
| Carriers keep clear of full chutes: bugs 971 and 1224. Also 970, and one case of 980. | [370](370-crowds-at-full-chutes.md) |
| Robots leave any crowd early, which is a part of bug 1225. | [360](360-crowds-anywhere.md) |
| A restarted robot catches up in a crowd, which is a part of bug 1226. | [361](361-catching-up-in-a-crowd.md) |
| A lone robot whose clock is ahead hurries to be followed. On twelve seeds that takes at most 0.10 s, and took up to 0.33 s. | `test_a_lone_robot_whose_clock_is_ahead_is_soon_followed` |
| Bugs 1301 and 1303 to 1306. | [bugs/](bugs/README.md) |
| The causes of bug 664, and the known bugs 1060, 1220, 1227 and 1302. | [436](436-the-causes-of-bug-664.md) |

The figures in those entries were measured on that tree, which had other changes too.

Its features were left there: the archive, traces and reports, labels, inventories and bundles, drains by radio, grouped alarms, and upgrades without a stop.
So was its work on speed: the tuning of advice, less gossip on large sites, cheaper saves and searches, and histories in memory.
