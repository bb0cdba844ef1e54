import os, signal, time
def _child():
    st = {"last": time.process_time(), "rows": [], "at": time.monotonic()}
    def on(_, f):
        t = time.process_time(); d, st["last"] = t - st["last"], t
        names, entry = [], f.f_lasti <= 2
        while f and f.f_code.co_name not in ("run_robot", "_run_once", "run_eject"):
            names.append(f.f_code.co_qualname); f = f.f_back
        if entry and names: names[0] = "C"
        now = time.monotonic()
        st["rows"].append(f"{now:.0f} {d:.4f} {';'.join(names[::-1]).replace(' ','') or 'C'}\n")
        if now > st["at"] + 5:
            kind = open("/proc/self/comm").read().strip()
            with open(f"{os.environ['PROF']}/{kind}", "a") as o: o.write("".join(st["rows"]))
            st["rows"], st["at"] = [], now
    signal.signal(signal.SIGPROF, on); signal.siginterrupt(signal.SIGPROF, False)
    signal.setitimer(signal.ITIMER_PROF, 0.004, 0.004)
_n = [0]
def _count(): _n[0] += 1
os.register_at_fork(before=_count, after_in_child=lambda: _n[0] % int(os.environ.get("EVERY", 7)) == 0 and _child())
