# 131. Judging gridlock from the history

## The problem
Promise 7 lets a robot stand if it is parked, waits in a line, or is blocked by a fault. A checker that asked the robot would accept any gridlock in which the robots believe that they are queueing.
Holds alone don't say who has somewhere to go.

## Choices
- **The world also records where each vehicle's route ends,** and the bays and parking cells. No node's note is read. A robot's own view is used only against it, as a claim.
- **A route is not the only errand.** A blocked robot could drop its route, and so have nowhere to go. So a parcel on the deck and a claim count too, and a break of up to 10 s doesn't.
  An empty robot with no claim that gives up its route for good is not caught itself, but those behind it are.
- **A line is the bay's cells, not a chain of robots that wait for each other.** By the chain, one idle robot in a berth would excuse a jam of any size behind it.
- **Moving up means reaching a better place than before.** Otherwise a robot that shuffles to and fro, or one that closes up at the tail, would excuse the whole line.
- **The spot is any point, on a grid of 0.25 m,** and not where the robot stood when the minute began. Measured from there, a circle of 5 m across would pass. A test compares random walks with a search of every minute and every spot.
- **"Its only way" is searched for,** with only dead robots as obstacles. The goal of a carrier is its parcel's station, so heading for a dead robot gains it nothing.
- **The 60 s must be unbroken.** Adding up shorter waits near one spot would in the end condemn a drained robot that steps in and out of a berth as it should.
- **Promise 1 gained one excuse,** for solid robots only: time behind a dead robot that blocks the only way. Without it, a parcel given up there would count as hasty.

## What it costs
An hour of 1,100 robots (5.0 million cells) is judged in 5.8 s and 0.8 GB, on a busy machine. At first it took 35 s. I had expected sorting to dominate, but three quarters went on trying spots for robots that had driven off and come back within a minute.
Looking also at where each robot was after half a minute gave all of the gain.

A search for a way keeps its proof: the open way, or the dead cells that barred it. It is repeated only when a change touches that proof. This was put in by calculation, for gridlocked fleets with frequent crashes, and was not measured by itself.

## What is not known
No fleet keeps the promise yet. So the excuses have been tried on written histories and on single robots, and not on a working fleet, which may show a fair wait that they miss.
