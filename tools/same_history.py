"""Prints a digest of fixed simulations and fuzz seeds, with renamed events under one name.

Arguments: fuzz seeds, processes, and how many of the two big scenarios to add.
Run it before and after a change that must alter no behaviour, and compare the two outputs.
"""

import hashlib
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor

RENAMED = {"life": "incarnation", "lot": "task_key", "mend": "fault_end", "stock": "memory_sample"}
OLD_WORD = re.compile('"(' + "|".join(RENAMED) + ')"')
RUNS = [("sim", "small", "--seed", "1", "--strategy", strategy) for strategy in ("auction", "cbba", "central")]
RUNS += [("sim", "other/shed", "--seed", "2", "--drain", "0"), ("sim", "real-burst", "--seed", "3", "--drain", "0")][: int(sys.argv[3])]
RUNS += [("fuzz", "--seed", str(seed)) for seed in range(int(sys.argv[1]))]


def digest(run):
    skerry = [sys.executable, "-m", "skerry"]
    with tempfile.TemporaryDirectory() as out:
        status = subprocess.run([*skerry, *run, "--out", out], capture_output=True).returncode
        lines = subprocess.run([*skerry, "history", out], capture_output=True, text=True, check=True).stdout.splitlines()
    # The processor time of the simulation itself differs from run to run.
    kept = [OLD_WORD.sub(lambda m: f'"{RENAMED[m[1]]}"', line) for line in lines if '"ev":"usage"' not in line]
    return f"{' '.join(run)}: exit {status}, {len(kept)} lines, {hashlib.sha256(''.join(kept).encode()).hexdigest()[:16]}"


with ThreadPoolExecutor(int(sys.argv[2])) as pool:
    print(*pool.map(digest, RUNS), sep="\n")
