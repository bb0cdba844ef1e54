"""Switches and counts for trials."""
import os, time, msgspec, collections
X = collections.defaultdict(float, {k: float(v) for k, v in (p.split("=") for p in os.environ.get("X", "").split())})
C = collections.Counter()
_PATH = os.environ.get("XLOG")
_at = [0]
_fd = []; _cpu = [0]
def tick(me, quiet, count):
    if _PATH and (t := int(time.monotonic() * 2)) != _at[0]:
        if not _fd and X["PROF"] and (me >= 32768) == (X["PROF"] == 1):
            import signal
            def prof(_, f):
                names = set(); leaf = True
                while f:
                    n = "P " + f.f_code.co_qualname
                    if leaf: C["L" + n[1:]] += 1; leaf = False
                    names.add(n); f = f.f_back
                C.update(names); C["P all"] += 1
            signal.signal(signal.SIGPROF, prof); signal.siginterrupt(signal.SIGPROF, False); signal.setitimer(signal.ITIMER_PROF, .002, .002)
        if not _fd: _fd.append(os.open(f"{_PATH}/{me}", os.O_WRONLY | os.O_APPEND | os.O_CREAT))
        cpu = time.process_time(); C['cpu'] = 1e6 * (cpu - _cpu[0]); _cpu[0] = cpu
        os.write(_fd[0], msgspec.json.encode([_at[0] / 2, me, quiet, count, dict(C)]) + b"\n")
        _at[0] = t; C.clear()
WATCH = {int(x) for x in os.environ.get("WATCH", "").split()}
_w = []
def L(me, text, n):
    if not _w: _w.append(open(f"/dev/shm/watch{me}", "w", buffering=1))
    _w[0].write(f"{time.monotonic():.3f} {text} n{n}\n")
