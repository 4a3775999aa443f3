"""Makes groups lose a time that begins or ends in the middle of moves, reshardings and a backfill. Each loss is judged by itself. See README.md."""

import argparse
import itertools
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True

from network import Network, enter_namespace  # noqa: E402
from rig import Cluster, build, command, request  # noqa: E402
from run import PORT, insist  # noqa: E402

KEYS, COUNTS = range(48), (1, 2, 3, 4, 6)  # Each count divides the 12 shards of the start, which therefore tell every key's shard.
MARGIN = 0.5  # How far, in seconds, a replica may have trailed when it was cut off.
DOUBT = ("outcome_unknown", "connection")
PASSING = (*DOUBT, "unavailable", "deadline", "overloaded", "conflict")
FRESH = {"Stillframe-Consistency": "fresh"}
now = time.monotonic


def code_of(reply):
    return reply.get("error", {}).get("code")


class Loss:
    """One round: load, the operator's steps, a loss among them, and the rules."""

    def __init__(self, run, number):
        self.run, self.c, self.number, self.r = run, run.cluster, number, random.Random(f"{run.options.seed}-{number}")
        self.calls, self.reads, self.steps, self.cut, self.killed, self.phases = [], [], [], {}, {}, {}
        self.quiet, self.halt, self.callbacks = threading.Event(), threading.Event(), self.r.random() < 0.3

    def rule(self, name, holds, *evidence):
        self.run.seen[name] += 1
        if not holds:
            self.run.broken[name, self.number] += 1
            if self.run.broken[name, self.number] < 3:
                print(f"BREACH in loss {self.number}: {name}: {json.dumps(evidence, default=list)[:900]}", flush=True)

    def call(self, path, body, headers):
        return request(self.c.port[random.choice(self.c.reachable())], f"/v1/{path}", body, headers)

    def write(self):
        while not self.quiet.wait(random.uniform(0, 0.2)):
            service, sent = random.choice(("kv", "kv", "peer")), now()
            op = {"key": random.choice(KEYS), "id": next(self.run.ids), "other": random.choice(KEYS), "delayMs": random.randrange(2500), "callback": self.callbacks}
            reply = self.call(f"update/{service}/put", op, {"Idempotency-Key": op["id"], "Stillframe-Deadline-Ms": 700})
            self.calls.append({"service": service, "op": op, "sent": sent, "ended": now(), "reply": reply})

    def read(self):
        while not self.quiet.wait(0.05):
            sent, reply = now(), self.call("read/front/kv", False, FRESH)
            keys = sorted(row["key"] for part in reply.pop("result", ()) for row in part["cells"])
            self.reads.append({"sent": sent, "ended": now(), "keys": keys, "reply": reply})

    def holders(self, group):
        return self.c.admin(self.leaders[group], f"shards?group={group}", b"kv", timeout=2).get("holders")

    def find_leaders(self):
        c = self.c
        self.leaders = {g: next((each for each in c.replicas(g) if c.admin(each, "status", timeout=1).get("role") == "leader"), c.replicas(g)[0]) for g in c.groups()}

    def plan(self, holders, count):
        """Some moves, splits and merges, each with the holders that it begins from."""
        r, holders, steps = self.r, list(holders), []

        def move(index, to):
            if holders[index] != to:
                steps.append({"holders": list(holders), "move": index, "to": to})
                holders[index] = to

        for _ in range(count):
            if r.random() < 0.45:
                move(index := r.randrange(len(holders)), r.choice([g for g in self.c.groups() if g != holders[index]]))
                continue
            shards = r.choice([n for n in COUNTS if n != len(holders) and max(n, len(holders)) % min(n, len(holders)) == 0])
            for index in range(shards, len(holders)):
                move(index, holders[index % shards])
            steps.append({"holders": list(holders), "shards": shards})
            holders[:] = [holders[index % len(holders)] for index in range(shards)]
        return steps

    def operate(self, steps, patience=30):
        """Sends the commands' requests itself, since a command takes longer to start than a step to run."""
        for step in steps:
            step["sent"], group = now(), step["holders"][step.get("move", 0)]
            path, body = (f"move?to={step['to']}", f"kv-{step['move']}") if "move" in step else (f"reshard?shards={step['shards']}", "kv")
            while (reply := self.c.admin(self.leaders[group], f"{path}&group={group}", body.encode(), timeout=2)).get("stage") != "done":
                group, step["last"] = reply.get("group", group), reply
                if self.halt.wait(0.03) or now() > step["sent"] + patience:
                    return False
            step["ended"] = now()
            step.pop("last", None)
            if self.halt.is_set():
                return False
        return True

    def warnings(self, group):
        return [each for each in self.c.admin(self.leaders[group], "status", timeout=1).get("warnings", ["no answer"]) if "failed" not in each and "has lost updates" not in each]

    def await_moment(self, moment):
        """A moment is a step's number, and how much of its usual time has passed."""
        step, until = self.steps[int(moment)], now() + 10
        while "sent" not in step and now() < until:
            time.sleep(0.005)
        time.sleep(max(0, step.get("sent", 0) + moment % 1 * 1.2 * self.run.usual["move" in step] - now()))

    def lose(self):
        c, r = self.c, self.r
        first = r.uniform(0, len(self.steps))
        step = self.steps[int(first)]
        victims = {r.choice((step["holders"][step["move"]], step["to"]) if "move" in step else (*step["holders"], step["holders"][0]))}
        victims |= {g for g in c.groups() if r.random() < self.run.options.more}
        sides = {tuple(c.members(g)): g for g in victims}
        sides = r.sample(sorted(sides), len(sides))
        leading = {c.homes[each] for each in self.leaders.values()}
        behind = {side: sorted(r.sample(side, len(side)), key=leading.__contains__)[:len(side) // 2] for side in sides}
        later = sorted(min(first + r.expovariate(r.choice((0.5, 4))), len(self.steps) - 0.001) for _ in sides)
        for side, moment in zip(sides, (first, *later)):
            self.await_moment(moment)
            groups, c.kept_behind = [g for g in c.groups() if tuple(c.members(g)) == side], c.kept_behind + behind[side]
            self.cut.update(dict.fromkeys(groups, now()))
            c.network.cut(c.links, isolated=c.kept_behind)
            self.phases.update({f"g{g} cut": [each for each in self.warnings(g) if "kv" in each] for g in groups})
        self.await_moment(later[-1])
        time.sleep(r.choice((0, 0, 0, 1)))
        self.phases.update({f"g{g} killed": [each for each in self.warnings(g) if "kv" in each] for g in self.cut})
        dead = {side: [node for node in side if node not in behind[side]] for side in sides}
        c.stop(*itertools.chain(*dead.values()))
        self.killed = now()
        self.halt.set()
        time.sleep(0.5)  # For what the slow links still hold.
        for node in itertools.chain(*dead.values()):
            shutil.rmtree(c.dir / node / "data")
        c.start(*(nodes[0] for nodes in dead.values()))
        while any("error" in c.admin(nodes[0], "status", timeout=1) for nodes in dead.values()) and now() < self.killed + 60:
            time.sleep(0.1)
        self.claims = {g: self.holders(g) for g in c.groups() if g not in self.cut}
        c.network.cut(c.links)
        c.kept_behind = []
        for side in sides:
            c.force(behind[side][0])
        self.forced = now()
        c.start(*c.ids)

    def settle(self, name):
        until = now() + 40
        while (self.find_leaders() or (left := [each for g in self.c.groups() for each in self.warnings(g)])) and now() < until:
            time.sleep(0.2)
        self.rule(name, not left, left)
        if left:
            raise RuntimeError(f"the cluster does not settle: {left}")

    def dump(self):
        parts = insist(self.c, "read/front/kv", True)["result"]
        marks = Counter()
        for row in (row for part in parts + insist(self.c, "read/front/peer", True)["result"] for row in part["marks"]):
            marks[row["key"]["kind"], row["key"]["id"]] += row["value"]
        for index, part in enumerate(parts):
            keys = {row["key"] for row in part["cells"]} | {row["key"]["key"] for row in part["marks"]}
            self.rule("G6 each row lies in the shard of its key", all(self.run.slot[key] % len(parts) == index for key in keys), index, keys)
        cells = {row["key"]: row["value"] for part in parts for row in part["cells"]}
        ranked = [(row["key"], row["value"]) for row in insist(self.c, "read/kv/ranked", 0)["result"]]
        self.rule("I1 an index is its table", ranked == sorted(cells.items(), key=lambda row: (row[1]["puts"], row[0])), ranked, cells)
        return cells, marks

    def backfill(self, *words):
        done = command("backfill", "kv.visit", "--cluster", self.c.dir, "--wait-s", 60, *words, check=False, heap="128m")
        return {"status": done.returncode, "said": (done.stderr + done.stdout)[-200:], "ended": now()}

    def play(self, pool):
        c, r = self.c, self.r
        self.peers = list(pool.map(lambda key: insist(c, "update/kv/reset", key, {"Idempotency-Key": f"reset-{self.number}-{key}"}) and
                                   int(next(iter(insist(c, "update/peer/reset", key, {"Idempotency-Key": f"reset-{self.number}-{key}"})["heights"]))[1:]), KEYS))
        self.find_leaders()
        self.steps = self.plan(self.holders(0), r.choice((1, 2, 3, 4)))
        c.faults({node: {"delay_ms": {other: self.run.options.delay_ms for other in c.ids if not any({node, other} <= {*c.members(g)} for g in c.groups())}} for node in c.ids})
        clients = [pool.submit(work) for work in (self.read, *[self.write] * 8)]
        filling = pool.submit(self.backfill, "--restart", "--rate", r.choice((8, 12, 20)))
        time.sleep(1.5)
        operating = pool.submit(self.operate, self.steps)
        self.lose()
        operating.result()
        for step in (step for step in self.steps if "ended" in step):
            self.run.usual["move" in step] += (min(2, step["ended"] - step["sent"]) - self.run.usual["move" in step]) / 4
        self.steps = [step for step in self.steps if "sent" in step]
        print(f"loss {self.number}:", "; ".join(f"{step['holders']} {'kv-%(move)d to g%(to)d' % step if 'move' in step else 'into %(shards)d' % step} at {step['sent'] - self.killed:.2f}"
                                              f"{'' if 'ended' in step else ' (open)'}" for step in self.steps), {g: round(at - self.killed, 2) for g, at in self.cut.items()}, self.phases, flush=True)
        c.faults({})
        self.settle("R10 the groups rejoin, and every step ends or is undone")
        c.await_ready()
        self.quiet.set()
        for each in clients:
            each.result()
        stopped, self.filled = now(), filling.result()
        time.sleep(max(0, stopped + 3 - now()))  # For the timers.
        self.settle("M4 no queue stays stuck")
        self.judge(pool)

    def came(self, key):
        """Whether a key's shard may have come to a group in its lost time, and no other group still had it."""
        slot = self.run.slot[key]
        return not any(holders and holders[slot % len(holders)] == g for g, holders in self.claims.items()) and any(
            step.get("move") == slot % len(step["holders"]) and step["to"] in self.cut and step.get("ended", now()) > self.cut[step["to"]] - MARGIN for step in self.steps)

    def homes(self, key):
        slot = self.run.slot[key]
        return {step["holders"][slot % len(step["holders"])] for step in self.steps} | {step["to"] for step in self.steps if step.get("move") == slot % len(step["holders"])}

    def is_kept_somewhere(self, key):
        """Whether a group had the key for all the time in which its surviving history may end."""
        slot, since = self.run.slot[key], 0
        home = self.steps[0]["holders"][slot % len(self.steps[0]["holders"])]
        for step in (step for step in self.steps if step.get("move") == slot % len(step["holders"])):
            if since + MARGIN < self.cut.get(home, 0) < step["sent"] - 0.1:
                return True
            home, since = step["to"], step.get("ended", now())
        return False

    def judge(self, pool):
        c = self.c
        cells, marks = self.dump()
        self.kept = command("messages", "list", "--json", "--cluster", c.dir, check=False, heap="128m").stdout
        emptied, missing = [key for key in KEYS if key not in cells], []
        self.run.seen["keys that a lost arrival emptied"] += len(emptied)
        self.run.seen["of those, keys of which a group still had an old copy"] += sum(map(self.is_kept_somewhere, emptied))
        print(f"  now {self.holders(0)}, emptied {len(emptied)}, with an old copy {sum(map(self.is_kept_somewhere, emptied))}, in doubt {self.kept.count('may have run')}", flush=True)
        for key in KEYS:
            self.rule("R10 only a shard that came in the lost time is emptied", key in cells or self.came(key), key, self.run.slot[key], self.claims)
        for key, cell in cells.items():
            self.rule("S1 a row agrees with the marks of its updates", cell["puts"] == sum(marks["put", each["op"]["id"]] for each in self.calls if each["service"] == "kv" and each["op"]["key"] == key), key, cell)
        for each in self.reads:
            self.rule("H1 a read fails only for a passing cause", code_of(each["reply"]) in (None, *PASSING), each)
            if not code_of(each["reply"]):
                self.rule("P2 askAll gives each row once", each["keys"] == list(KEYS) and each["sent"] < self.forced or each["keys"] == sorted(cells) and each["ended"] > self.killed, each)
        list(pool.map(lambda each: self.judge_call(each, marks, emptied, missing), self.calls))
        visits = Counter(cell["visits"] for cell in cells.values())
        self.rule("S27 a backfill outlasts a loss", self.filled["status"] == 0, self.filled)
        if self.filled["status"] == 0 and self.filled["ended"] > self.forced + 0.5:
            self.rule("S27 a backfill that succeeds after a loss has visited each row once", set(visits) <= {1}, visits, self.filled)
        if set(visits) != {1}:
            self.backfill()
        if "may have run" in self.kept:
            done = command("messages", "retry", "--all", "--cluster", c.dir, check=False, heap="128m")
            self.rule("M7 messages in doubt can be retried", not done.returncode, done.stderr)
            time.sleep(1)
        self.halt.clear()
        self.later = self.plan(self.holders(0), 2)
        self.rule("G4 G6 later steps succeed", self.operate(self.later), self.later)
        self.settle("G4 G6 later steps end")
        after, marks_after = self.dump()
        visits = Counter(cell["visits"] for cell in after.values())
        # If every step of the pass was lost, so was its `--restart`.
        self.rule("S27 a backfill that is run again visits just the rows that are left", set(visits) in (set(), {0}, {1}), visits)
        self.rule("G4 G6 later steps keep the rows", {key: cell["puts"] for key, cell in after.items()} == {key: cell["puts"] for key, cell in cells.items()} and not marks - marks_after, list(marks - marks_after))
        self.rule("P10a nothing more runs, but for messages in doubt", "may have run" in self.kept or marks == marks_after, list(marks_after - marks))
        for kind, each in missing:
            self.rule("P10a a message or timer of a kept update runs, or is kept as failed", marks_after[kind, each["op"]["id"]] == 1, kind, each, self.killed, self.run.slot[each["op"]["key"]], self.run.slot[each["op"]["other"]])

    def judge_call(self, call, marks, emptied, missing):
        op, reply, own = call["op"], call["reply"], call["service"] == "kv"
        runs, code = marks["put", op["id"]], code_of(reply)
        self.rule("H1 an update fails only for a passing cause", code in (None, *PASSING), call)
        for kind in ("put", "rung", "out", "passed", "in", "heard"):
            self.rule("P1e P10a nothing runs twice, or for a refused update", marks[kind, op["id"]] <= (code in (None, *DOUBT)), kind, call, self.killed, self.run.slot[op["key"]], self.run.slot[op["other"]])
        self.rule("M1 no callback is told of a failure", not marks["failed", op["id"]], call)
        if runs:
            # A message may have waited for a step, and then run in a lost time.
            at_risk = {"rung": set(), "out": {self.peers[op["other"]]}, "passed": self.homes(op["other"])} if own else {"in": self.homes(op["other"])}
            missing += [(kind, call) for kind, groups in at_risk.items() if not marks[kind, op["id"]] and (call["sent"] > self.killed or not groups & set(self.cut))]
            if op["callback"] and not own and call["sent"] > self.forced:
                self.rule("M1 a later message's callback runs", marks["heard", op["id"]] == 1, call)
        if code:
            return
        group = int(next(iter(reply["heights"]))[1:])
        may_be_lost = call["sent"] < self.killed and (call["ended"] > self.cut.get(group, now()) - MARGIN or own and op["key"] in emptied)
        self.rule("P1a P1f an update is kept, unless its group lost that time or its shard", runs or may_be_lost, call, self.killed, self.run.slot[op["key"]])
        self.rule("S9 no id is issued twice", self.run.issued.setdefault(reply["result"], op["id"]) == op["id"], call)
        self.run.seen["acknowledged updates that were lost"] += not runs
        if own:
            seen = self.call("read/kv/has", op, {"Stillframe-Token": reply["token"]})
            self.rule("B4 R10 an update's token shows it, or is refused", seen.get("result") == 1 or code_of(seen) in ("bad_token", *PASSING), call, seen, self.killed)
        if runs:
            again = self.call(f"update/{call['service']}/put", op, {"Idempotency-Key": op["id"]})
            self.rule("P1d a kept update's key gives its first reply", again.get("result") == reply["result"] or code_of(again) in PASSING, call, again, self.killed)


class Run:
    def __init__(self, options, folder):
        self.options, self.folder, self.cluster = options, folder, Cluster(folder / "cluster", options.groups, options.replicas, PORT, Network(), options.heap)
        self.seen, self.broken, self.ids, self.issued = Counter(), Counter(), itertools.count(1), {}
        self.usual = {True: 0.8, False: 0.8}  # The seconds of a move, and of a resharding.

    def play(self):
        c, o = self.cluster, self.options
        c.init("--readers", 1, *(("--layout", "shared", "--nodes", o.nodes) if o.nodes else ()))
        c.start(*c.ids)
        jar = build(self.folder, 1, "Midway")
        c.await_ready()
        command("deploy", jar, "--cluster", c.dir)
        for key in KEYS:
            insist(c, "update/kv/reset", key, {"Idempotency-Key": f"first-{key}"})
        self.slot = {row["key"]: index for index, part in enumerate(insist(c, "read/front/kv", False)["result"]) for row in part["cells"]}
        command("reshard", "kv", 3, "--cluster", c.dir)
        until = now() + o.seconds
        for number in itertools.takewhile(lambda _: now() < until, itertools.count()):
            loss = Loss(self, number)
            try:
                loss.play(ThreadPoolExecutor(12))
            finally:
                loss.quiet.set()
                loss.halt.set()
                (self.folder / f"loss-{number}.json").write_text(json.dumps({**vars(loss), "slot": self.slot}, default=str))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    for name, default, meaning in (("seed", 1, "fixes the steps, but not their timing"), ("seconds", 200, "in which losses begin"), ("groups", 3, "two or more"), ("replicas", 3, "of each group"),
                                   ("nodes", 0, "shared nodes; 0 gives each replica a node"), ("heap", "256m", "of a node"), ("delay_ms", 40, "between groups, which draws out each step"),
                                   ("more", 0.25, "the chance of each further group to lose its majority too")):
        parser.add_argument(f"--{name.replace('_', '-')}", type=type(default), default=default, help=meaning)
    options = parser.parse_args()
    enter_namespace()
    run = Run(options, Path(tempfile.mkdtemp(prefix=f"midway-{options.seed}-")))
    print(f"the record is in {run.folder}", flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        run.play()
    finally:
        run.cluster.close()
        for name, count in sorted(run.seen.items()):
            print(f"{count:8} {name}", *(f"BROKEN {times} times in loss {number}" for (rule, number), times in run.broken.items() if rule == name), sep="; ")
    print("FAIL" if run.broken else "PASS")
    if not run.broken:
        shutil.rmtree(run.folder)
    return bool(run.broken)


if __name__ == "__main__":
    sys.exit(main())
