"""Faults of several steps: clean restarts beside lost and old disks, and machines that the cluster must replace by itself."""

import shutil
import signal
import time

from rig import command


class Stories:
    """Each runs while its fault lasts, and notes in the world what the checker is to judge."""

    def __init__(self, striker, group):
        self.striker, self.run, self.c, self.r, self.group = striker, striker.run, striker.c, striker.r, f"g{group}"

    def note(self, rule, holds, **evidence):
        self.run.world["stories"].append({"rule": rule, "holds": bool(holds), "time": time.monotonic(), "group": self.group, **evidence})
        self.run.say(f"  {rule}: {bool(holds)} {evidence}")

    def term(self, *nodes):
        for node in nodes:
            begun = "id" in self.c.admin(node, "status", timeout=1)  # A JVM that has only just started has no handler, and ends with 143.
            for process in self.c.release(node).values():
                process.terminate()
                status = self.c.await_exit(process, time.monotonic() + 10)
                self.run.world["exits"].append({"node": node, "wanted": 0, "status": 0 if status in (143, -signal.SIGTERM) and not begun else status})

    @staticmethod
    def within(seconds, test):
        until = time.monotonic() + seconds
        while not (passed := test()) and time.monotonic() < until:
            time.sleep(0.1)
        return passed

    def is_ready(self, node):
        return self.c.admin(node, "status", timeout=1).get("ready")

    def serves(self, nodes):
        return "frame" in self.striker.knock(self.c.port[self.r.choice(nodes)], self.group)

    def restart_beside_loss(self, survivors):
        for node in self.r.sample(survivors, 2):
            time.sleep(2)
            self.term(node)
            self.c.start(node)
            self.note("P8 a replica keeps its vote through a clean restart", self.within(60, lambda: self.is_ready(node) and self.serves([node])), node=node)

    def spent_baton(self, copied, holder, behind):
        """A minority goes back to copies from a clean stop. Its batons were claimed, or still lie with peers that lack the newest updates."""
        c, unclaimed = self.c, self.r.random() < 0.6
        pairs = lambda those: [pair for a in copied for b in those for pair in ((a, b), (b, a))]  # noqa: E731
        for node in copied:
            c.network.cut(c.links, pairs([holder]) * unclaimed)
            self.term(node)
            self.striker.keep_copy(node)
        c.network.cut(c.links, pairs(behind) * unclaimed)
        c.start(*copied)
        self.within(40, lambda: all(map(self.is_ready, copied)))
        c.network.cut(c.links, isolated=behind)
        time.sleep(1)
        ahead = self.within(8, lambda: self.serves([holder]))
        self.r.choice((self.term, c.stop))(*copied)
        c.stop(holder)
        c.network.drop_unsent()
        c.network.cut(c.links)
        for node in copied:
            self.striker.change_disk(node, "old")
        c.start(*copied)
        self.within(30, lambda: all("error" not in c.admin(node, "status", timeout=1) for node in copied))
        if ahead and {*copied, holder, *behind} == set(c.members(self.group[1:])):  # A spare that took a place meanwhile has the newest updates.
            self.note("P1a a copy from a clean stop has no vote", not self.within(6, lambda: self.serves(copied + behind)), unclaimed=unclaimed)

    def restart_storm(self, members, careless):
        """Members stop, start and are cut off at random. Only the careless minority ever comes back on a wrong disk."""
        c, r = self.c, self.r
        for _ in range(12):
            node = r.choice(members)
            if r.random() < 0.3:
                c.network.cut(c.links, isolated=r.sample(members, r.randint(0, len(careless))))
            r.choice((self.term, self.term, self.term, c.stop))(node)
            if node in careless and (c.dir / node / "data").exists():
                self.striker.keep_copy(node) if r.random() < 0.4 else self.striker.change_disk(node, r.choice(("old", "old", "empty")))
            c.start(*(each for each in members if r.random() < 0.85))
            self.within(r.choice((0.5, 4, 8)), lambda: self.is_ready(node))
            time.sleep(r.random())

    def lose_machine(self, node, twist, other):
        """Nobody runs a command that changes anything, until a spare has taken the node's place."""
        c, r, began = self.c, self.r, time.monotonic()
        held, zone, old = [replica for replica, home in c.homes.items() if home == node], c.zones[node], self.run.folder / f"lost-{node}-{began:.0f}"
        shutil.copytree(c.dir / node, old / node)
        shutil.copy(c.dir / "cluster.toml", old)
        time.sleep(max(0, began + self.run.options.repair_s + r.uniform(-1, 2) - time.monotonic()))
        if twist == "returns":
            c.start(node)
            if self.within(30, lambda: self.is_ready(node) or node not in c.ids) and not self.within(6, lambda: node not in c.ids):
                return self.run.say(f"  {node} returned in time")
        elif twist == "spare_dies":
            c.stop(*(spares := c.spares()))
            c.start(*spares)
        elif twist == "restart":
            self.term(other)
            c.start(other)
        elif twist == "pause":
            c.send(signal.SIGSTOP, other)
            time.sleep(3)
            c.send(signal.SIGCONT, other)
        repaired = self.within(180, lambda: node not in c.ids and all(self.is_ready(replica) for replica in held))
        self.note("P14 a spare replaces a lost machine", repaired, node=node, twist=twist, seconds=round(time.monotonic() - began, 1),
                  said=not repaired and command("status", "--cluster", c.dir, check=False).stdout[-1500:])
        if repaired:
            self.note("P14 a repair keeps each group's copies, and their zones", all(
                c.zones[c.homes[replica]] == zone or 2 * [c.zones[each] for each in c.members(replica.split("-")[0][1:])].count(c.zones[c.homes[replica]]) < c.voting for replica in held) and
                self.within(60, lambda: all(map(self.is_ready, c.homes))) and all(len(set(c.members(g))) >= c.voting for g in c.groups()), node=node)
            if twist != "returns":
                c.leaving.append((node, c.launch(node, old / node)))  # With the files that it had. It must exit.
