# 438. Splitting the replica, and a search for duplicates

**The replica** was one class of 707 lines. It is now three layers, each of which calls only those below it: what it holds (165 lines), its work within a generation (171), and changes of generation (413).
Separate objects would hide more from each other. But all three use the same storage and wake-up time, so that would have meant rewriting the ledger's most delicate code. With base classes every method moved unchanged, and eight fuzz seeds gave identical histories.

**Duplicates.** A search for runs of six lines in the code added since 2a90ffed gave 172 pairs, of which 14 were alike to the letter. Those 14 were read.
One was worth merging: the options `--site` and `--ca`, which were each defined four or five times. Eleven are signatures, imports, fields and assignments in constructors. Two share three or four lines of logic, which a common function would not shorten.

**Switches** that are off by default all say what they gain, why they are off and when to use them. Four did not: `head_scanner`, `--move`, `--now` and `--live`.
