# A world server whose work grows with its machine's share

**The problem.** At 9,600 robots on 64 machines the world servers took 41 cores and 586 MB each, and the emulator was 169 ms late.
[52](52-machines.md) gave every machine a whole copy of the world. Four things in each copy grew with the whole fleet, or with the
square of the number of machines. I found them by reading and by timing the parts on the floor of sixteen-halls.toml.

| part | before | now |
| --- | --- | --- |
| links, ten times a second | all of the floor's: 20 ms with robots spread evenly, and more in crowds | those with an end on this machine: 4 ms for a share of 1/32 |
| groups | on every machine, in the server's loop (all counted them for the progress line) | on three witnesses, on a thread; the count travels in the hails |
| a route that neither starts nor ends at an induct station | a flood of the whole floor, 15 ms, and 845 kB kept for ever | a flood of a box round the trip |
| the annals | every entry to every machine at once, and a hail to each ten times a second | see below |

## The annals
Every machine needs every entry, but few need it at once:

| entry | at once to | why |
| --- | --- | --- |
| a trip | the machine of the station on which the robot stood, if any | or the station would load a robot that has left |
| a handover or a drop | the robot's machine, and two backups | the robot must see its deck change; the fact must outlive this machine |
| an admission, an event | two backups | it must outlive this machine |
| a submission | all | or its parcel would be taken for an outside client's |
| a fault, a step of the run's end | all | they are rare |

A dock message still takes along all that its receiver's machine lacks. Everything else goes with the pulse, ten times a second,
30 ms before the links are next worked out, so that a robot's position on another machine is at most 30 ms out of date when it is
used: 9 cm, if it has just turned round. A fleet of more than nine machines hails its peers in turn. A machine that hears of a longer
copy asks for it only if that stream has not grown for two pulses. Without that rule every backup's hail would draw a request for
bytes that were about to come anyway.

**What this gives up.** If a machine and both its backups lose power in the same tenth of a second, the others may never learn what
happened in it. Before, any survivor had it. With three machines or fewer, nothing has changed.

## Not built
- **Groups from each machine's own links,** merged when the run is gathered. No machine would do work in proportion to the fleet. But
  robots of all machines are mixed on the floor, so a machine's links span many times more nodes than it runs, and the record
  would be many times larger. At 9,600 robots a witness's world server takes 0.4 to 0.55 cores, and any other 0.16.
- **A process for the witness.** A thread needs no channel and no supervision, and NumPy and the k-d tree release the interpreter's lock.
- **Dealing robots by region.** They roam hundreds of metres in a run, so any fixed deal is mixed within minutes.
