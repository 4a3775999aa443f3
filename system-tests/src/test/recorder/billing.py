"""The rules for `app/Billing.java`: outside calls (P16), local indexes, and an operator's changes of rows."""

import itertools
from collections import defaultdict

from audit import code_of
from bank import Series, method_of
from load import DOUBT


def listed(cards, org=None, by=None):
    rows = sorted([*key, *card] for key, card in cards.items() if org in (None, key[0]) and (by != "name" or card[1]))
    return sorted(rows, key=lambda row: (row[0], row[2 + (by == "name")])) if by else rows


def stored(cards, key, card):
    """The cards after a write, or None if its name is taken."""
    if card and card[1] and any(other != key and other[0] == key[0] and each[1] == card[1] for other, each in cards.items()):
        return None
    return {other: each for other, each in {**cards, key: card}.items() if each}


def write(cards, org, n, rank, name):
    after = stored(cards, (org, n), rank >= 0 and (rank, cards.get((org, n), (0, 0))[1] if name < 0 else name))
    return (cards, "key_taken") if after is None else (after, listed(after, org, "rank"))


def change(cards, body):
    """As docs/operate/rows.md says."""
    key = (body["key"]["org"], body["key"]["n"])
    old = cards.get(key)
    if "field" in body:
        new, expected = old and (body["value"], old[1]), old and old[0] == body["was"]
        if not old:
            return cards, "row_differs"
    else:
        new, was = (each and (each["rank"], each["name"]) for each in (body.get("value"), body.get("was")))
        expected = body.get("force") or old == was
    if new == old or not expected:
        return cards, "unchanged" if new == old else "row_differs"
    return (cards, "key_taken") if (after := stored(cards, key, new)) is None else (after, "changed")


def run(cards, u):
    """The cards after an update, and its result or rejection."""
    body = u["body"]
    if method_of(u) == "pair":
        cards, first = write(cards, body["a"], body["n"], body["rank"], -1)
        cards, second = write(cards, body["b"], body["n"], body["rank"], -1)
        return cards, [first, second]
    return write(cards, **body) if method_of(u) == "write" else change(cards, body)


def told(u):
    return u["reply"]["error"].get("rejection_code") if code_of(u) else u["reply"]["result"]


def orders_of(cards, updates):
    """The cards after each serial order of one stamp's updates that explains their replies."""
    if not updates:
        yield cards
    for u in updates:
        after, result = run(cards, u)
        if result == told(u):
            yield from orders_of(after, [other for other in updates if other is not u])


class Billing:
    def billing_updates(self):
        """Builds the model, and returns the acknowledged updates."""
        tries, ran = defaultdict(list), []
        for call in self.lines("billing update", "billing-*.jsonl", '"path": "update/'):
            tries[call["key"]].append(call)
            self.lateness(call)
            self.seen[f"billing {method_of(call)} {code_of(call) or 'ok'}"] += 1
            self.rule("H1 an update fails only for a passing cause", code_of(call) in (None, "rejected") or self.is_passing(code_of(call), call["ended"]), call)
        for each in tries.values():
            replies = [call for call in each if "frame" in call["reply"]]
            for again in replies[1:]:
                self.rule("P1d a key gives its first reply", again["reply"] == replies[0]["reply"], replies[0], again)
            if any(code_of(call) in DOUBT for call in each):
                self.rule("P12d an update in doubt settles", bool(replies), each[-1])
            ran += [dict(u, sent=each[0]["sent"], stamp=int(u["reply"]["frame"]), group=next(iter(u["reply"]["heights"]))) for u in replies[:1]]
        self.charges, self.cards = {u["body"]["id"]: u for u in ran if "mock" in u["body"] and not code_of(u)}, Series([{}])
        for stamp, updates in itertools.groupby(sorted((u for u in ran if "mock" not in u["body"]), key=lambda u: u["stamp"]), lambda u: u["stamp"]):
            updates, before = list(updates), self.cards.values[-1]  # Replies do not always tell the order within a stamp, so each possible state is kept.
            states = [dict(each) for each in {frozenset(after.items()) for cards in before for after in orders_of(cards, updates)}]
            for u in updates:
                self.rule(f"I6 {'put and delete change only what they expect' if '%23' in u['path'] else 'an update sees its local indexes exactly'}", bool(states), u, listed(before[0]))
            self.cards.add(stamp, states or [list(itertools.accumulate(updates, lambda cards, u: run(cards, u)[0], initial=before[0]))[-1]])
        return [u for u in ran if not code_of(u)]

    def billing_read(self, call):
        code, reply, org = code_of(call), call["reply"], call["body"]
        self.lateness(call)
        if code:
            return self.rule("H1 P7 a read fails whole, and only for a passing cause", self.is_passing(code, call["ended"]) and "result" not in reply, call)
        self.seen["answers to the Java client"] += not call["port"]
        self.order_of_read(call)
        self.height(reply["heights"], int(reply["frame"]), call)
        result, states = reply["result"], self.cards.at(int(reply["frame"]))
        if method_of(call) == "list":
            wanted = [[listed(cards, org, by) for by in (None, "rank", "name")] for cards in states]
        elif method_of(call) == "everyone":
            wanted = [listed(cards, None, "rank") for cards in states]
        else:
            result, wanted = [[*row["key"].values(), *row["value"].values()] for row in result["rows"]], [listed(cards, org["prefix"][0], "rank") for cards in states]
        self.rule("I6 a local index is its table", result in wanted, call, wanted)

    def outside_calls(self):
        dumps = {name: dump for name, dump in self.world["dumps"].items() if "billing" in dump}
        keys, calls, statuses = defaultdict(set), defaultdict(set), defaultdict(set)
        for request in self.world.get("requests", ()):
            call = tuple(request["call"])
            keys[call].add(request["key"])
            calls[request["key"]].add(call)
            statuses[call].add(request["status"])
        committed = {(int(row[0]), int(row[1])) for dump in dumps.values() for row in dump["billing"]["invoices"]}
        for call, used in keys.items():
            self.rule("P16 a call is sent only if its update was committed", call in committed, call)
            self.rule("P16 a call has one key, which is its own", len(used) == 1 and all(key and len(calls[key]) == 1 for key in used), call, list(used))
        for name, dump in dumps.items():
            self.invoices(name, dump["frame"], dump["billing"], statuses)

    def invoices(self, name, frame, dump, statuses):
        kind = "a backup" if name.startswith("backup") else name
        self.rule(f"I6 the cards of {kind}", dump["cards"] in [listed(cards, None, "rank") for cards in self.cards.at(frame)], dump["cards"])
        if "paused" in dump:
            early = [request for request in self.world["requests"] if dump["paused"][0] < request["time"] < dump["paused"][1]]
            self.rule("P16 a restored cluster sends nothing until it is told to", not early, name, early[:3])
        rows, due = {int(row[0]): row for row in dump["invoices"]}, {id: u for id, u in self.charges.items() if u["stamp"] <= frame}
        for id in rows.keys() | due.keys():
            if id not in dump["added"]:
                self.rule(f"P16 P1a the invoices of {kind} are those acknowledged", id in rows and id in due and due[id]["reply"]["result"] in (0, int(rows[id][1])), id, rows.get(id), due.get(id))
        for id, (_, nonce, callbacks, outcome) in rows.items():
            self.rule(f"P16 a callback runs exactly once, in {kind}", callbacks == "1", name, rows[id], due.get(id))
            had, mock = statuses[id, int(nonce)], due[id]["body"]["mock"] if id in due else "ok"
            status = {"refuse": 402, "never": 0}.get(mock, 200)
            if status:
                self.rule("P16 a call is tried until it succeeds or is refused", status in had and outcome == f"{status} [{id},{nonce}]", name, rows[id], list(had))
            elif kind != "a backup":
                self.rule("P16 a call that ran out of time is unknown if it arrived", outcome == "outcome_unknown" or not had and not outcome.startswith("200"), name, rows[id], list(had))
