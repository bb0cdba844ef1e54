"""Every history of one task through a write-off, for the rules of `skerry.ledger.volumes`.

There is no explicit cut: any set of replicas may act while the others hear nothing. The operator may write
off any set that leaves no commit quorum, and those stations go on running. A bounded number of replicas
restart on an empty disk or on a backup, either of which forgets the write-off too. Both volumes may prune
the task. A restart that keeps its disk enables no step here, and so is left out.

It leaves out what `tests/induct/generations.pml` checks, so a change of generation is one step among fixed
members, and the new volume is one register.

    python -m tests.ledger.volume_model REPLICAS LOST_DISKS [GENERATIONS [PLANTED_BUG]]
"""

import sys
from collections import deque
from itertools import combinations
from typing import NamedTuple

from skerry.ledger.quorum import commit_size, covering_size, recovery_size

# The values of the old volume's row. Each follows only lower ones.
NONE, SAVED, CANCELLED, PICKED, PERMITTED, LOST, PRUNED, REFUSED = range(8)
# What else a client can be told.
UNCONFIRMED, UNKNOWN, NOT_FOUND, PICKED_AGAIN, WENT_BACK = range(8, 13)
NAMES = (
    *("none", "saved", "cancelled", "picked", "permitted", "carrier_lost", "pruned", "refused"),
    *("unconfirmed", "410", "404", "picked again", "less than before"),
)
WRITES = {NONE: (SAVED, REFUSED), SAVED: (CANCELLED, PICKED), PICKED: (PERMITTED, LOST), CANCELLED: (PRUNED,)}
SHOWN = {SAVED, CANCELLED, PICKED, PERMITTED, LOST, PRUNED, UNCONFIRMED}


class Replica(NamedTuple):
    generation: int = 0
    row: int = NONE
    known: int = NONE  # the latest value that its disk shows to be committed
    running: bool = True  # it has not restarted since it joined its generation
    closed: bool = False  # it knows of the new volume, or that it is retired


class State(NamedTuple):
    replicas: tuple[Replica, ...]  # the owner first
    generation: int = 0
    lost: int = 0
    has_backup: bool = False  # the task was saved in the first generation, so a backup may have it
    told: frozenset[int] = frozenset()
    new: int | None = None  # the task in the new volume
    continued: bool = False
    is_pruned: bool = False  # in the new volume
    taken_back: bool = False  # a recovery quorum of the old volume has been heard
    takes_repeat: bool = False  # the owner is in a sealed ledger that has no trace of the task
    owner_lost: bool = False


class Model(NamedTuple):
    size: int
    lost_max: int
    generations: int = 1  # changes of generation in the old volume
    bug: str = ""


def changed(state, members, change, **fields):
    replicas = [change(one) if place in members else one for place, one in enumerate(state.replicas)]
    return state._replace(replicas=(replicas[0], *sorted(replicas[1:])), **fields)


def groups(state, among, sizes):
    """Mirrors in the same state are interchangeable."""
    found = {}
    for size in sizes:
        for group in combinations(among, size):
            found.setdefault(tuple((place == 0, state.replicas[place]) for place in group), group)
    return found.values()


def latest_row(replicas):
    return max((one.generation, one.row) for one in replicas)[1]


def can_recover(replicas, size):
    is_covered = sum(one.running for one in replicas) >= covering_size(size)
    return len(replicas) >= recovery_size(size) or (len(replicas) >= commit_size(size) and is_covered)


def ended(row):
    """What a sealed ledger makes of a committed value. A pruned task has left its outcome on a tombstone."""
    return (
        UNCONFIRMED if row in (SAVED, PICKED, PERMITTED) else {NONE: UNKNOWN, PRUNED: CANCELLED}.get(row, row)
    )


def close(one):
    return one._replace(closed=True)


def old_volume(state, model):
    replicas, size, owner = state.replicas, model.size, state.replicas[0]
    working = [place for place, one in enumerate(replicas) if one.running and not one.closed]
    active = [place for place in working if replicas[place].generation == owner.generation]
    if 0 in active:
        for row in WRITES.get(owner.row, ()) if owner.known == owner.row else ():
            yield (
                f"owner writes {NAMES[row]}",
                changed(state, [0], lambda one, row=row: one._replace(row=row)),
            )
        if model.bug == "SEND_BEFORE_THE_SYNC" and owner.row == NONE:
            sent = changed(state, active[1:], lambda one: one._replace(row=SAVED))
            yield "owner sends, and crashes", changed(sent, [0], lambda one: one._replace(running=False))
        for group in groups(state, active[1:], [1]):
            yield "a mirror copies", changed(state, group, lambda one: owner)
        # An acknowledgement may arrive after its sender has restarted or closed the volume.
        if owner.row != owner.known and sum(one[:2] == owner[:2] for one in replicas) >= commit_size(size):
            after = changed(
                state, [0], lambda one: one._replace(known=one.row), told=state.told | {owner.row}
            )
            has_backup = state.has_backup or owner[:2] == (0, SAVED)
            yield f"old volume commits {NAMES[owner.row]}", after._replace(has_backup=has_backup)
    for group in groups(state, range(size), [1]) if state.lost < model.lost_max else ():
        fields = {"lost": state.lost + 1, "owner_lost": state.owner_lost or not group[0]}
        for row in (NONE, SAVED) if state.has_backup else (NONE,):
            after = changed(state, group, lambda one, row=row: Replica(0, row, row, running=False), **fields)
            yield f"{'a mirror' if group[0] else 'owner'} goes back to {NAMES[row]}", after
    willing, number = [place for place, one in enumerate(replicas) if not one.closed], state.generation + 1
    for group in groups(state, willing, range(commit_size(size), size + 1)):
        members = [replicas[place] for place in group]
        if number <= model.generations and can_recover(members, size):
            row = latest_row(members)
            after = changed(state, group, lambda one, row=row: Replica(number, row, row), generation=number)
            yield f"{len(group)} recover {NAMES[row]}", after._replace(told=state.told | {row} - {NONE})


def write_off(state, model):
    size, bug = model.size, model.bug
    needed = {"ANY_CONTINUE": 1, "HALF_CONTINUE": (size + 1) // 2}.get(bug, 1 if size == 2 else size // 2 + 1)
    for group in groups(state, range(size), range(1, commit_size(size))):
        left = [state.replicas[place] for place in group]
        if continued := len(left) >= needed:
            new = latest_row(left)
        else:
            new = ended(latest_row(left) if bug == "COPY_UNCOMMITTED" else max(one.known for one in left))
        if bug == "SAY_404" and new == UNKNOWN:
            new = NOT_FOUND
        after = changed(state, group, close, new=new, continued=continued, told=state.told | {new})
        has_trace = any(one.known if bug == "DROP_UNCOMMITTED" else one.row for one in left)
        after = after._replace(takes_repeat=0 in group and not (continued or has_trace))
        yield f"{len(left)} write off the rest, and {'continue' if continued else 'seal'} {NAMES[new]}", after


def new_volume(state, model):
    if state.continued:
        for row in WRITES.get(state.new, ()):
            said = PICKED_AGAIN if row == PICKED and PICKED in state.told else row
            yield f"new volume commits {NAMES[row]}", state._replace(new=row, told=state.told | {said})
        return
    if state.takes_repeat and state.new == UNKNOWN:
        yield "a repeat reaches the new volume", state._replace(new=NONE, continued=True)
    if model.bug == "PERMIT_WHILE_SEALED" and state.new == UNCONFIRMED:
        yield "new volume permits", state._replace(told=state.told | {PERMITTED})
    if state.new != UNKNOWN:
        yield "new volume prunes", state._replace(is_pruned=True)
    yield from take_back(state, model)


def take_back(state, model):
    """One replica gives what it knows to be committed, and a recovery quorum gives all that it holds."""
    size, bug = model.size, model.bug
    for group in groups(state, range(size), [1, *range(commit_size(size), size + 1)]):
        members = [state.replicas[place] for place in group]
        is_quorum = can_recover(members, size)
        takes_all = (is_quorum and bug != "TAKE_ONLY_WHAT_IS_KNOWN") or bug == "TAKE_ALL_FROM_ANY"
        found = ended(latest_row(members) if takes_all else max(one.known for one in members))
        new, told = state.new, state.told
        if state.is_pruned and bug == "TAKE_OVER_A_TOMBSTONE" and found == UNCONFIRMED != new:
            told |= {WENT_BACK}
        elif not state.is_pruned and new in (UNKNOWN, UNCONFIRMED) and found != UNKNOWN:
            new, told = found, told | {found}
        closing = () if bug == "TAKE_WITHOUT_CLOSING" else group
        after = changed(state, closing, close, new=new, told=told, taken_back=state.taken_back or is_quorum)
        yield f"{len(group)} give back {NAMES[found]}", after


def fault(state, model):
    told = state.told
    if PICKED_AGAIN in told:
        return "a second pickup"
    if WENT_BACK in told:
        return "an outcome is taken back"
    if {CANCELLED, PICKED} <= told:
        return "a cancelled parcel is picked up"
    if {LOST, PERMITTED} <= told or {CANCELLED, PERMITTED} <= told:
        return "a parcel that was given up is delivered"
    if told & {REFUSED, NOT_FOUND} and told & SHOWN:
        return "a task is both denied and shown"
    # A minority that continues has had its losses accepted, so only a contradiction counts against it.
    if not model.bug.endswith("_CONTINUE") and (state.taken_back or state.continued):
        if SAVED in told and state.new in (NONE, UNKNOWN):
            return "a saved task is lost"
        if told & {CANCELLED, LOST} and state.new not in (CANCELLED, LOST, PRUNED) and not state.is_pruned:
            return "an outcome is lost"
    return None


def explore(model):
    """Gives the number of states, and the shortest history that ends in a fault, if there is one."""
    start = State((Replica(),) * model.size)
    came_from, queue = {start: None}, deque([start])
    while queue:
        state = queue.popleft()
        later = write_off(state, model) if state.new is None else new_volume(state, model)
        for step, after in (*old_volume(state, model), *later):
            # Nobody is left who could know that this repeat is one.
            is_limit = after.owner_lost and after.takes_repeat and after.continued
            if after in came_from or (is_limit and model.bug != "OWNERS_DISK_TOO"):
                continue
            came_from[after] = state, sys.intern(step)
            if what := fault(after, model):
                history = [what]
                while came_from[after]:
                    after, step = came_from[after]
                    history.append(step)
                return len(came_from), history[::-1]
            queue.append(after)
    return len(came_from), None


if __name__ == "__main__":
    states, history = explore(Model(*map(int, sys.argv[1:4]), *sys.argv[4:]))
    print(f"{states:,} states: {'; '.join(history) if history else 'safe'}")
