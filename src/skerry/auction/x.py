class X:
    lone = 0.0; busy = 0.3; quiet = 1.0; weaknap = 0.3; ride = 1; few = 3; award = 0; waves = 0; storm = 0
    former = 1; burst = 8.0; eager_s = 0.02; retry_s = 0.025
    restate = 0; halt = 1; backoff = 0.04; patience = 0.05; churn = 50; hold = 1.0; unclaimed = 8; repeats = 2; strong = 3.0
    share = 0.2; fewn = 2; weakbeacon = 0; qbeacon = 0.33; adv = 1; window = 0.03; shared = 2; spare = 5; least = 3
    trade2 = 1; outbid2 = 1; bundle = 2; restate2 = 1; most = 40
    qshare = 1; hs = 1; fewhello = 1; wake = 1; qrelay = 1; bucket = 0.4; backlog = 0; air = 1.0
    k = 0; kweak = 0; slow = 6; mostrt = 0.12; askbusy = 0; mostnap = 0.15; always = 0; zip = 99; second = 1; base = 0.006; qslow = 2


import ast, os
for _p in os.environ.get("XS", "").split():
    setattr(X, _p.split("=")[0], ast.literal_eval(_p.split("=")[1]))
