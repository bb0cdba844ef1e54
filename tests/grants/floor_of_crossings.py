"""The real holders and owners at two crossings, under the faults of `grants.pml` and with its invariant.

Three plans follow each other as the protocol demands. The second adds a robot, and has everybody creep at the
crossing whose rule the third changes. Any message that was ever sent may be received at any time.
"""

from collections import Counter, deque
from random import Random

from skerry.grants.holder import Holder
from skerry.grants.messages import Call, Grant, Report, ThisPlan
from skerry.grants.owner import Duties, Owner
from skerry.grants.roll_call import FleetRollCall

ROBOTS, STATIONS, CELLS, WAYS = range(3), (100, 101), (0, 1), (0, 1)
NEW_ROBOT, OPERATOR = 2, 102
PLANS = (b"0", b"1", b"2")
REPEAT_S = 2.0
ALL_CREEP = None  # a cell's rule is this, its main way, or its owner


class Contact(AssertionError):
    pass


class Vehicle:
    def __init__(self):
        self.on_their_way = deque()  # each an order's id, and its points as (cell, way)
        self.order, self.points, self.passed = 0, [], 0
        self.reports = [(0, 0)]

    def take_order(self):
        order, points = self.on_their_way.popleft()
        if order != self.order:
            self.order, self.passed = order, 0
        self.points = points
        self.reports.append((self.order, self.passed))

    def drive(self):
        self.passed = min(self.passed + 1, len(self.points))
        self.reports.append((self.order, self.passed))


class Robot:
    def __init__(self, me, plan, vehicle, floor):
        self.me, self.plan, self.vehicle = me, plan, vehicle
        self.holder = floor.holder_class(me, PLANS[plan], floor.random)
        self.begun = {}  # by number: the cell and the way
        self.points = []  # the cells that the present order enters at full speed
        self.unsent = deque([(self.holder.order_id, [])])  # it may pause between deciding and ordering

    def begin(self, cell, way, rule):
        if rule == way or rule in STATIONS:
            number = self.holder.take_main_axis() if rule == way else self.holder.ask(cell, way)
            self.begun |= {} if number is None else {number: (cell, way)}

    def decide(self, number):
        entry = self.begun.pop(number)
        if is_fast := self.holder.order(number, len(self.points) + 1):
            self.points = [*self.points, entry]
            self.unsent.append((self.holder.order_id, self.points))
        return is_fast

    def cancel(self):
        self.points = []
        self.unsent.append((self.holder.new_order(), []))


class FloorOfCrossings:
    def __init__(self, random: Random, holder_class=Holder, owner_class=Owner):
        self.random, self.holder_class, self.owner_class = random, holder_class, owner_class
        first, last = (random.choice((*WAYS, *STATIONS, STATIONS[0])) for _ in range(2))
        self.rules = [{0: rule, 1: STATIONS[0]} for rule in (first, ALL_CREEP, last)]
        self.newest = self.oldest = 0  # the last plan that is signed, and the oldest of any induct station
        self.now, self.network, self.seen = 0.0, [], Counter()
        self.plan_call = FleetRollCall(OPERATOR, PLANS[1], ROBOTS, random)
        self.robots = [Robot(me, 0, Vehicle(), self) for me in ROBOTS]
        self.owners, self.owners_plans = {}, {}
        self.rolls = {station: set() for station in STATIONS}  # as the keepers have them
        for station in STATIONS:
            self.start_owner(station, 0)

    def terms(self, station, plan):
        cells = frozenset(cell for cell, rule in self.rules[plan].items() if rule == station)
        return Duties(PLANS[plan], cells)

    def start_owner(self, station, plan):
        self.owners_plans[station] = plan
        roll = self.rolls[station]
        self.owners[station] = self.owner_class(
            station, self.terms(station, plan), set(roll), roll, self.random
        )

    def run(self, steps):
        """Each run draws how likely each kind of step is, since some bugs need long calm and others none."""
        usual = {self.drive: 10, self.choose: 10, self.talk: 10, self.replay: 10, self.hurry: 5}
        usual |= {self.spread_plans: 2, self.restart: 2, self.settle: 1}
        weights = [weight * self.random.choice((0.1, 1, 5)) for weight in usual.values()]
        for step in self.random.choices(list(usual), weights, k=steps):
            step(self.random.choice(self.robots), self.random.choice(STATIONS))
            self.check()

    def check(self):
        entries = {entry for one in self.robots for entry in one.vehicle.points[one.vehicle.passed :]}
        if len(entries) > len({cell for cell, _ in entries}):
            raise Contact(entries)

    def drive(self, robot, _):
        vehicle = robot.vehicle
        match self.random.randrange(8):
            case 0 | 1 if robot.unsent:
                vehicle.on_their_way.append(robot.unsent.popleft())
            case 2 | 3 if vehicle.on_their_way:
                vehicle.take_order()
            case 4 if vehicle.on_their_way and self.random.random() < 0.3:
                vehicle.on_their_way.popleft()
            case 5 if self.random.random() < 0.5:
                vehicle.drive()
            case 6 | 7:
                robot.holder.on_progress(*self.recent(vehicle.reports))

    def choose(self, robot, _):
        number = self.random.choice([*robot.begun] or [None])
        match self.random.randrange(12):
            case 0 | 1 if robot.me != NEW_ROBOT or robot.plan:
                cell = self.random.choice(CELLS)
                robot.begin(cell, self.random.choice(WAYS), self.rules[robot.plan][cell])
            case 2 if number is not None:
                robot.decide(number)
            case 3 if self.random.random() < 0.3:
                robot.cancel()
            case _ if robot.holder.is_granted(number):
                robot.decide(number)

    def talk(self, robot, station):
        """New messages are sent, and most of them arrive at once."""
        self.now += self.random.choice((0.01, 0.01, REPEAT_S))
        self.send([robot.holder.take_report(), *self.repeated_by(self.owners[station])])
        if self.random.random() < 0.3:
            self.rolls[station] &= self.owners[station].may_hold_a_grant()

    def repeated_by(self, owner):
        owner.review(self.now)
        calls = [one.call for one in (owner.roll_call, *[self.plan_call] * (self.oldest == 1)) if one.missing]
        return [*owner.open_grants(), *calls]

    def send(self, messages, arrives=0.7):
        self.network += messages
        for message in messages:
            for robot, station in zip(self.robots, (*STATIONS, None), strict=True):
                if self.random.random() < arrives:
                    self.receive(message, robot, station, arrives)

    def replay(self, robot, station):
        if self.network:
            self.receive(self.recent(self.network), robot, station, 0.7)

    def recent(self, items):
        return self.random.choice(items[-self.random.choice((1, 1, 10, 100, len(items))) :])

    def receive(self, message, robot, station, arrives):
        match message:
            case Report() if station is not None:
                self.plan_call.on_report(message)
                if message.which_plan is not None:
                    self.send([ThisPlan(message.which_plan, PLANS[self.oldest])], arrives)
                if message.asks and self.random.random() < arrives:
                    self.rolls[station].add(message.robot)
                self.send([one for _, one in self.owners[station].on_report(message, self.now)], arrives)
            case Grant():
                robot.holder.on_grant(message)
            case Call():
                robot.holder.on_call(message)
            case ThisPlan():
                robot.holder.on_this_plan(message)

    def spread_plans(self, robot, station):
        match self.random.randrange(6):
            case 0 if self.newest == 0 or not self.plan_call.missing:
                self.newest = min(self.newest + 1, 2)
            case 1:
                self.oldest = self.newest
                if self.random.random() < 0.3:
                    self.heal()
            case 2 | 3:
                self.update_owner(station)
            case _:
                self.update_robot(robot)

    def update_owner(self, station):
        if self.owners_plans[station] < self.newest:
            self.owners_plans[station] = self.newest
            self.owners[station].on_plan(self.terms(station, self.newest))

    def update_robot(self, robot):
        if robot.plan < self.newest:
            robot.plan = self.newest
            robot.holder.on_plan(PLANS[robot.plan])

    def restart(self, robot, station):
        """With any plan that the node may have had."""
        if self.random.random() < 0.5:
            self.start_owner(station, self.random.randint(0, self.owners_plans[station]))
        else:
            self.robots[robot.me] = Robot(robot.me, self.random.randint(0, robot.plan), robot.vehicle, self)

    def settle(self, robot, _):
        """One robot finishes all that it has begun, and for a moment nothing is lost."""
        for number in list(robot.begun):
            robot.holder.withdraw(number)
        robot.begun.clear()
        robot.cancel()
        self.deliver_orders(robot)
        self.exchange(robot)

    def hurry(self, robot, _):
        """One robot takes all the steps of a passage in a row. Single steps would seldom get that far."""
        if robot.me != NEW_ROBOT or robot.plan:
            cell = self.random.choice((0, *CELLS))
            robot.begin(cell, self.random.choice(WAYS), self.rules[robot.plan][cell])
        self.send([robot.holder.take_report()])
        for number in list(robot.begun):
            self.seen[f"full speed under plan {robot.plan}"] += robot.decide(number)
        self.deliver_orders(robot)

    def deliver_orders(self, robot):
        robot.vehicle.on_their_way += robot.unsent
        robot.unsent.clear()
        while robot.vehicle.on_their_way:
            robot.vehicle.take_order()
            self.check()
        robot.holder.on_progress(*robot.vehicle.reports[-1])

    def exchange(self, robot):
        self.now += REPEAT_S
        self.send([robot.holder.take_report()], arrives=1)
        for owner in self.owners.values():
            for message in self.repeated_by(owner):
                self.send([message], arrives=1)
                self.send([robot.holder.take_report()], arrives=1)

    def heal(self):
        """The faults end. Every node gets the newest plan, and every robot finishes what it has begun."""
        self.oldest = self.newest
        for station in STATIONS:
            self.update_owner(station)
        for robot in self.robots:
            self.update_robot(robot)
        for robot in self.robots * 3:
            self.settle(robot, None)
