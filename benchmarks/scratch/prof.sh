# scenario seed seconds
export PROF=$(mktemp -d -p /dev/shm); D=$(mktemp -d); echo $PROF $D
.venv/bin/python -c "
import sys; sys.path.insert(0,'benchmarks')
from pathlib import Path
from short_run import shortened
Path('$D/s.toml').write_text(shortened(Path('$1'),'5','$3'))"
PYTHONPATH=benchmarks/scratch .venv/bin/python -m skerry run $D/s.toml --seed $2 --drain 0 --out $D/r >$D/out 2>$D/err & P=$!
until grep -q "node processes in" $D/err || ! kill -0 $P; do sleep 0.2; done
python3 -c "import time;print(time.monotonic())" > $PROF/t0
sleep $(($3-12)); [ -n "$PERF" ] && perf record -a -F 199 -o $D/perf -- sleep 5 >/dev/null 2>&1 || sleep 5;  sleep 6
[ -n "$KILL" ] && kill -9 $P; wait $P 2>/dev/null
