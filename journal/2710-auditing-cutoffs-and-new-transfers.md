# 2710. Auditing cutoffs, bystanders and the rewritten transfers

Transfers were rewritten, belts began to load by slack, the table of stamps became exact, and batches got a limit. An author who wrote none of that listed the new promises (N1 to N9 of [PROMISES.md](../audit/PROMISES.md)),
added eight stories, and recorded real sites under faults. The limits of the new checks were set before their first run.

It found two bugs, which are open: [2710](bugs/2710-a-belt-that-has-just-been-blocked-delays-the-others.md) and [2711](bugs/2711-picked-up-though-another-parcel-was-lifted.md).
