# 401. A search for a barcode that is nowhere

With three of twelve hosts dark, `skerry status BARCODE` took 3 to 3.8 s if no station had the barcode. A mirror may say 404 only with its owner's word, and waited 1.5 s for that.
Three sound owners could not give it either, since the dark hosts were their mirrors.

| option | verdict |
| --- | --- |
| Don't wait for an owner that is known to be silent. | Not built. Most mirrors ask their owner nothing, and so don't know. It also misses the owners that run but can't commit. |
| Every read waits 0.5 s and four round trips. | 2.1 to 2.4 s. But a plain read then got 503 through a cut of one second, where a test expects its 404. |
| Only a search asks for that wait, by `Prefer: wait=1`, and only if its survey has not heard every station. | Taken. |
| The search's second read goes at once to the mirror that answered its first. | Taken. It saves 0.15 s, and a request to every other station. |
| A mirror repeats its probe to all its peers, and not to two more. | Taken. It finds a read quorum with one repeat of 0.3 s, where three dead peers could take two. |

Together they give 1.6, 1.5 and 1.5 s, and 0.7 to 0.9 s for a barcode that exists, on four cores of a busy machine. The command's imports got about 0.3 s quicker meanwhile, by another change.
