# Overload costs time: why stations stopped saving, and runs had no report

## The problem
six-halls.toml on 32 cores refused tasks, and had no report after 280 s. Two small copies show the same: peak.toml on one core saved nothing in 60 s, and two-halls.toml on five cores stopped saving after 15 s.
I counted the stations' messages by kind, timed their calls, and sampled each node's stack on its own processor time. Each figure is from one run on a busy machine.

## The causes
**The report was only slow.** For each refusal the checker worked out how long a station may wait for eject stations, in time cubic in the stations, also on sites that have no such wait. One hall took 150 s, and now takes 1.3 s.

**Questions at the start were repeated at a fixed rate.** Every station greets and pings every other, and repeated 1,300 of those a second until they were answered. Late answers thus made more questions.
On virtual time, 24 induct and 48 eject stations on a wire of 600 ms sent 94,700 messages in two seconds, where a quick wire needs 10,500. With `RollCall`, whose rounds grow with the answers, they send 14,800.
It costs a slow site some time: Hallbrook on a wire of 300 ms is ready within 10 s, where it was within 8. Eject stations of a large site also ask less often to be vouched for.

**Late eject stations were taken for dead.** They shared the robots' part of the processors, and so answered after more than 0.5 s. That set off 111,000 pings, 49,000 suspicions and 48,000 inquiries in 55 s of two halls.
With a session of their own there were 19,000 pings and 3,400 inquiries in 38 s.

**Induct stations used whatever they got.** Polls, retries and the radio kept each runnable, so every wake-up waited behind all the others. A commit takes several wake-ups, and took 0.1 s on one core. Ledgers then timed out, and forming them anew took the rest.
A station whose alarms ring late now leaves a gap between such steps.
It also polls a slow robot's handover 100 times a second. Backing that off to 10 was taken out again, since a blocked dock was then used late. The runs of six halls and season below still had it.

| two halls on five cores, 254 tasks | saved | slowest save after the first 10 s |
| --- | --- | --- |
| with `RollCall` | 100 | never |
| the same, with the disks in memory | 251 | 1.2 s |
| on real disks, with separate sessions and the gap | 254 | 0.3 s |

The last two changes were measured apart only on one core, where of 129 tasks 11 were saved with neither, 35 with the sessions, and 60 with both. **So one hall on one core still refuses tasks.** On two it saved all in one run, and in another some stations never answered.

**The load's client added to it.** It read each open task by itself every 5 s, on the connections that submissions needed. It now reads a station's open tasks with one list, which has the same standing, and reads singly only those that are not in it.
It also had no stamp for a station until its first answer, so every task of a first burst was sent twice. It now keeps the stamp of `/readyz`. A flood was saved in 3.9 and 9.0 s with that, and in 6.6 to over 16 s without.

## Wrong guesses
- **A session for each induct station.** They saved at once on one core, and took nine tenths of it. The robots and the client got nothing. Three sessions in all leave the robots a quarter.
- **That the memory sampler makes a flood's stragglers.** A sample costs 10 ms, which a crowded scheduler repays with a long wait. But the late robots were the same in each run, and had taken none. Putting samples off changed nothing.

## What is left
**Six halls on 32 quiet cores still collapse.** Cut to 45 s, two seeds saved 631 of 898 and 321 of 879 tasks. One had its report two minutes after the command, and the other was stopped after 125 s.
Induct stations took 13 cores and robots 12, and millions of frames were stale. Why a station there costs three times what it does in one hall is not traced.
Season cut to 40 s does run there: three seeds broke no promise, on 8.2 to 10.7 cores, with an allocation p99 of 0.26 to 0.51 s from second 25 on.

Stations did not get cheaper. In seconds 50 to 100 of real-peak.toml on six cores, three seeds took 2.25, 2.64 and 2.26 cores, and 2a90ffed took 2.80, 2.90 and 2.73 in turn with them. The aim was 0.7 of that.
The emulator fell from 0.27 cores to 0.20, but the induct stations rose from 0.54 to 0.70. They take about 650 turns a second in all, and no part of a turn stands out.
A site's start costs messages in the square of its induct stations: 550,000 for six halls. Robots that get their frames over a second late drop them as stale, so promises 3 and 4 break for as long as the shortage lasts.

## A robot's memory
The fork server now opens a database and learns the sampler's classes once, and fills the gaps in Python's pools. That saved 0.8 to 1.2 MB on a small floor.
A robot also searched the floor for each new goal and kept the result, which was 5% of its time. It now reads the induct stations' table. The rest is shared pages that reference counts copy, with no single cause.
