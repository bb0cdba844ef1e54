# 4715. A robot circles in a full bay for over a minute

**Open, and not traced.** A run of three-seasons.toml on nine machines, with seed 473003 at 6901e788, broke promise 7 twice.

**How it showed.** A robot stood beside a belt for 18 s, drove round to the belt's other side, stood there for 17 s, and drove round again. That kept it within 3 m of one spot for 64 s. The line moved every 25 s meanwhile, and no robot in it had stopped.

**Cause.** It is not known. The rules for [passing](../4640-passing-a-stopped-robot.md) and [joining](../4660-joining-a-line.md) a line were new, and a late radio may have made a living robot seem silent. Five simulated runs of season.toml did not show it.
