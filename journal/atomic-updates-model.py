#!/usr/bin/env python3
"""A seeded model of atomic updates by loans, under the register's order. See atomic-updates.md.

    atomic-updates-model.py check SEEDS [BUG]     counts the seeds that break P12, or do not settle
    atomic-updates-model.py time RATE EXPONENT    latencies of transfers on 6 groups, with no faults

Time is in milliseconds. Raft is a delay, after which a block is certified unless its leader was deposed. Only single rows are lent.
"""
import bisect, collections, heapq, itertools, random, sys

BUGS = ('reads_unlocked', 'plain_ignores_loans', 'reader_ignores_loans', 'grant_uncertified', 'grant_unstored',
        'return_uncertified', 'commit_below_loan', 'return_below_commit', 'loan_by_number', 'never_yields')
TICK = 5


class World:
    def __init__(self, seed, groups, bug=None, faults=True):
        self.rng, self.bug, self.faults = random.Random(seed), bug, faults
        self.now, self.events, self.serial, self.register = 0, [], itertools.count(1), 0
        self.logs = [[(0, {}, [])] for _ in range(groups)]  # Certified blocks: stamp, state, updates.
        self.released = [0] * groups  # What a group's word vouches for, and so the least frame of a fresh read.
        self.replies, self.sent = {}, {}
        self.leaders = [Leader(self, g) for g in range(groups)]

    def at(self, delay, action):
        heapq.heappush(self.events, (self.now + delay, next(self.serial), action))

    def run(self, until):
        while self.events and self.events[0][0] < until:
            self.now, _, action = heapq.heappop(self.events)
            action()

    def delay(self, usual):
        return usual * self.rng.uniform(.5, 1.5) + (self.rng.uniform(0, 150) if self.faults and self.rng.random() < .08 else 0)

    def send(self, group, *message):
        for _ in range(self.rng.choice((0, 1, 1, 1, 1, 1, 1, 2)) if self.faults else 1):
            leader = self.leaders[group]
            if self.faults and leader.former and self.rng.random() < .2:
                leader = leader.former
            self.at(self.delay(.5), lambda to=leader: to.receive(*message))

    def round(self, stamp, done):
        def reach():
            self.register = max(self.register, stamp)
            self.at(self.delay(.3), lambda result=self.register: done(result))
        self.at(self.delay(.3), reach)

    def owner(self, key):
        return key % len(self.logs)

    def submit(self, update):
        if update not in self.replies:
            self.sent.setdefault(update, self.now)
            leader = self.leaders[update.home]
            leader.admit(lambda: leader.jobs.setdefault(update, None))
            self.at(300, lambda: self.submit(update))

    def depose(self, group):
        old = self.leaders[group]
        self.logs[group] += old.unsealed[:self.rng.randint(0, len(old.unsealed))]
        old.stops_at, old.former = self.now + self.rng.choice((0, 300)), None
        self.leaders[group] = Leader(self, group, old)


Update = collections.namedtuple('Update', 'id home reads writes')


class Leader:
    """Its state has rows, receipts, ('loan', key) -> loans and ('amendment', key, stamp of the loan) -> value."""

    def __init__(self, world, group, former=None):
        self.w, self.group, self.former, self.stops_at = world, group, former, float('inf')
        self.stamp, self.state, _ = world.logs[group][-1]
        self.skew = world.rng.choice((0, 0, 80, 400)) if world.faults else 0
        self.floor = self.sealed_at = 0
        self.unsealed, self.inbox, self.jobs = [], [], {}
        self.wants, self.held, self.queue, self.reminded = {}, {}, {}, {}
        world.at(TICK, self.tick)

    def admit(self, start):
        def done(result):
            self.floor = max(self.floor, result)
            start()
        self.w.round(0, done)

    def receive(self, *message):
        if message[0] == 'return':
            self.admit(lambda: self.inbox.append(message))
        else:
            self.inbox.append(message)

    def loans(self, key):
        return self.state.get(('loan', key), ())

    def needs(self, update):
        return [(key, key in update.writes) for key in update.reads]

    def has(self, update, key, exclusive):
        if self.w.owner(key) == self.group:
            if self.w.bug == 'plain_ignores_loans' and len(update.reads) == 1:
                return True
            return not any(self.clash(exclusive, loan[3]) for loan in self.loans(key))
        held = self.held.get((key, True)) or (not exclusive and self.held.get((key, False)))
        return held and (held['stamp'] < self.stamp or self.w.bug == 'commit_below_loan')

    def clash(self, exclusive, other):
        return other or (exclusive and self.w.bug != 'reads_unlocked')

    def tick(self):
        w = self.w
        if w.now >= self.stops_at:
            return
        w.at(TICK, self.tick)
        self.stamp = max(self.stamp + .001, self.floor + .001, w.now + self.skew)
        self.state = dict(self.state) if w.faults or w.bug != 'timing' else self.state
        self.certified, self.stored, self.ran = [], [], []
        inbox, self.inbox = self.inbox, []
        for message in inbox:
            getattr(self, 'on_' + message[0])(*message[1:])
        for update in list(self.jobs):
            self.attempt(update)
        self.borrow()
        self.lend()
        self.seal((self.stamp, self.state, self.ran), self.certified, self.stored)

    def seal(self, block, certified, stored):
        w = self.w
        def release(_):
            w.released[self.group] = max(w.released[self.group], block[0])
            for action in stored:
                action()
        def certify():
            if w.leaders[self.group] is self:
                w.logs[self.group].append(self.unsealed.pop(0))
                for action in certified:
                    action()
                if stored:
                    w.round(block[0], release)
        self.unsealed.append(block)
        self.sealed_at = max(self.sealed_at + .001, w.now + w.delay(4))
        w.at(self.sealed_at - w.now, certify)

    def attempt(self, update):
        w = self.w
        if ('receipt', update) not in self.state:
            if not all(self.has(update, *need) for need in self.needs(update)):
                self.jobs[update] = self.jobs[update] or (self.stamp, self.group, update.id)
                return
            self.ran.append((update, [self.state.get(*self.place(key)) for key in update.reads]))
            for key in update.writes:
                self.state[self.place(key)[0]] = update.id
            self.state['receipt', update] = self.stamp
        del self.jobs[update]
        def reply():
            w.replies.setdefault(update, (w.now, list(w.released)))
        self.stored.append(reply)

    def place(self, key):
        """Where this group keeps a row, and its value if nothing is there."""
        held = self.held.get((key, True)) or self.held.get((key, False))
        return (key, 0) if self.w.owner(key) == self.group else (('amendment', key, held['name']), held['value'])

    # The borrower

    def borrow(self):
        pins = {}
        for update, age in self.jobs.items():
            for key, exclusive in self.needs(update):
                if self.w.owner(key) != self.group:
                    need = (key, exclusive or (key, True) in self.held)
                    pins[need] = min(age, pins.get(need, age))
        for need, held in list(self.held.items()):
            if need not in pins or (held['recall'] and held['recall'] <= pins[need] and self.w.bug != 'never_yields'):
                if (need[0], False) in self.held:
                    self.held[need[0], False]['value'] = self.state.get(*self.place(need[0]))
                del self.held[need]
                self.give_back(need[0], held['number'], held['name'])
        self.wants = {need: want for need, want in self.wants.items() if need in pins}
        for need, age in pins.items():
            want = None if need in self.held else self.wants.setdefault(need, [next(self.w.serial), -99])
            if want and self.w.now >= want[1] + 99:
                want[1] = self.w.now
                self.w.send(self.w.owner(need[0]), 'request', self.group, want[0], *need, age)

    def give_back(self, key, number, name):
        message = ('return', key, self.group, number, name, self.state.get(('amendment', key, name)), self.stamp)
        send = lambda: self.w.send(self.w.owner(key), *message)
        send() if self.w.bug == 'return_uncertified' else self.certified.append(send)

    def on_grant(self, key, loan, value):
        _, number, name, exclusive, stamp = loan
        if self.wants.get((key, exclusive), [0])[0] == number:
            del self.wants[key, exclusive]
            self.held[key, exclusive] = dict(number=number, name=name, stamp=stamp, value=value, recall=None)

    def on_recall(self, key, loan, age):
        _, number, name, exclusive, _ = loan
        held = self.held.get((key, exclusive))
        if held and (held['number'], held['name']) == (number, name):
            held['recall'] = min(age, held['recall'] or age)
        elif self.wants.get((key, exclusive), [0])[0] != number:
            self.give_back(key, number, name)

    def on_settled(self, key, name, stamp):
        if stamp >= self.stamp:
            self.inbox.append(('settled', key, name, stamp))
        else:
            self.state.pop(('amendment', key, name), None)

    # The lender

    def on_request(self, borrower, number, key, exclusive, age):
        self.queue[borrower, number] = (age, key, exclusive, self.w.now)

    def on_return(self, key, borrower, number, name, value, stamp):
        if stamp >= self.stamp and self.w.bug != 'return_below_commit':
            return self.inbox.append(('return', key, borrower, number, name, value, stamp))
        kept = tuple(loan for loan in self.loans(key) if loan[:3] != (borrower, number, name))
        if kept != self.loans(key):
            self.state['loan', key] = kept
            self.state['lent'] = self.state['lent'] if kept else self.state['lent'] - {key}
            if value is not None:
                self.state[key] = value
        self.certified.append(lambda at=self.stamp: self.w.send(borrower, 'settled', key, name, at))

    def lend(self):
        w = self.w
        self.queue = {name: entry for name, entry in self.queue.items() if entry[3] > w.now - 300}
        line = [(age, key, exclusive, *name) for name, (age, key, exclusive, _) in self.queue.items()]
        line += [(age, key, exclusive, self.group, 0) for update, age in self.jobs.items()
                 for key, exclusive in self.needs(update) if w.owner(key) == self.group]
        claims = collections.defaultdict(set)
        for age, key, exclusive, borrower, number in sorted(line):
            loan = next((loan for loan in self.loans(key) if loan[:2] == (borrower, number)), None)
            blockers = [other for other in self.loans(key) if self.clash(exclusive, other[3]) and (other[3] or other[0] != borrower)]
            if not loan and (blockers or not number or any(exclusive or other for other in claims[key])):
                claims[key].add(exclusive)
                for other in blockers:
                    self.recall(key, other, age)
                continue
            if not loan:
                loan = (borrower, number, number if w.bug == 'loan_by_number' else (number, self.stamp), exclusive, self.stamp)
                self.state['loan', key] = self.loans(key) + (loan,)
                self.state['lent'] = self.state.get('lent', frozenset()) | {key}
            del self.queue[borrower, number]
            send = lambda message=('grant', key, loan, self.state.get(key, 0)): w.send(message[2][0], *message)
            send() if w.bug == 'grant_uncertified' else (self.certified if w.bug == 'grant_unstored' else self.stored).append(send)
        for key in sorted(self.state.get('lent', ())):
            for loan in self.loans(key):
                if self.reminded.setdefault((key, loan), (w.now, None))[0] + 100 <= w.now:
                    self.recall(key, loan, (float('inf'),))

    def recall(self, key, loan, age):
        at, told = self.reminded.get((key, loan), (0, None))
        if not told or age < told or at + 100 <= self.w.now:
            self.reminded[key, loan] = (self.w.now, age)
            self.w.send(loan[0], 'recall', key, loan, age)


def read(w, key, frame, touched):
    def state(group):
        touched.add(group)
        return w.logs[group][bisect.bisect_right(w.logs[group], frame, key=lambda block: block[0]) - 1][1]
    own = state(w.owner(key))
    for borrower, _, name, exclusive, _ in own.get(('loan', key), ()):
        if exclusive and w.bug != 'reader_ignores_loans':
            return state(borrower).get(('amendment', key, name), own.get(key, 0))
    return own.get(key, 0)


def check(seed, bug):
    w = World(seed, 3, bug)
    keys = range(w.rng.choice((3, 6, 12)))
    for number in range(1, 61):
        reads = tuple(w.rng.sample(keys, w.rng.choice((1, 2, 2, 3))))
        update = Update(number, w.owner(reads[0]), reads, tuple(key for key in reads if w.rng.random() < .6))
        w.at(w.rng.uniform(0, 3000), lambda update=update: w.submit(update))
    for _ in range(8):
        w.at(w.rng.uniform(0, 3000), lambda: w.depose(w.rng.randrange(3)))
    w.run(3000)
    w.faults = False
    w.run(6000)
    if len(w.replies) < 60 or any(log[-1][1].get('lent') for log in w.logs):
        return 'stuck'
    rows, position = dict.fromkeys(keys, 0), {0: 0}
    blocks = sorted((block for log in w.logs for block in log), key=lambda block: block[0])
    for frame, same in itertools.groupby(blocks, key=lambda block: block[0]):
        for update, seen in (ran for block in same for ran in block[2]):
            if update.id in position or seen != [rows[key] for key in update.reads]:
                return 'not serial'
            position[update.id] = len(position)
            rows.update(dict.fromkeys(update.writes, update.id))
        if any(read(w, key, frame, set()) != rows[key] for key in keys):
            return 'torn'
    for update, (_, released) in w.replies.items():
        for key in update.writes:  # A fresh read, at the least frame that the groups which it touches allow.
            touched, frame = {w.owner(key)}, -1
            while frame < max(released[group] for group in touched):
                frame = max(released[group] for group in touched)
                value = read(w, key, frame, touched)
            if position[value] < position[update.id]:
                return 'stale'
    return 'right'


def time(rate, exponent):
    w = World(1, 6, 'timing', faults=False)
    weights = list(itertools.accumulate(rank ** -exponent for rank in range(1, 1_000_001)))
    for number in range(1, 4 * rate):
        pair = (0, 0)
        while pair[0] == pair[1]:
            pair = tuple(w.rng.choices(range(1_000_000), cum_weights=weights, k=2))
        w.at(1000 * number / rate, lambda update=Update(number, w.owner(pair[0]), pair, pair): w.submit(update))
    w.run(9000)
    took = sorted(w.replies.get(update, (float('inf'),))[0] - at for update, at in w.sent.items())
    print('p50 %.0f ms, p99 %.0f ms, longest %.0f ms' % (took[len(took) // 2], took[len(took) * 99 // 100], took[-1]))


if sys.argv[1] == 'check':
    bug = sys.argv[3] if len(sys.argv) > 3 else None
    assert bug is None or bug in BUGS, BUGS
    print(bug or 'as designed', dict(collections.Counter(check(seed, bug) for seed in range(int(sys.argv[2])))))
else:
    time(int(sys.argv[2]), float(sys.argv[3]))
