"""Sums up the trace of journal 3121's trials."""
import sys
from collections import Counter, defaultdict
import numpy as np
by = defaultdict(list)
for line in open(sys.argv[1]):
    p = line.split()
    if len(p) == 5:
        by[p[0]].append((float(p[1]), p[2], p[3], p[4][:-1]))
firsts = Counter(e[0][1] for e in by.values())
ties = [e for e in by.values() if e[0][1] == "tie"]
ends, took, lost = Counter(), [], []
for e in ties:
    end = next((x for x in e if x[1] in ("root", "back", "stuck", "nodepth", "many")), None)
    due = any(x[1] == "due" for x in e)
    ends[(end[1] if end else "lost") + "!" * due] += 1
    if end and end[1] == "root": took.append(end[0] - e[0][0])
    if not end: lost.append(e)
print(dict(firsts), dict(ends), "to root p50/90/97/99", np.percentile(took or [0], [50, 90, 97, 99]).round(2))
print("lost end in", dict(Counter([x for x in e if x[1] not in ("due", "ack")][-1][1] for e in lost)))
for e in lost[:: max(1, len(lost) // 2)][:int(sys.argv[2])]:
    print(" ".join(f"{x[1][0]}{x[2]}:{x[3]}" for x in e[-9:]))
