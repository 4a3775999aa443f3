"""The clients of `app/Billing.java`, in a process of their own, and the provider that its outside calls go to."""

import asyncio
import json
import subprocess
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from load import watch
from rig import DIST, HERE, jdk
from teller import Teller

ORGS, CARDS, NAMES, PROVIDER, TIMEOUT, GIVE_UP = 8, 5, 4, 9590, 2, 8


class Biller(Teller):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.shown = {}

    def card(self, org, n):
        """A change as `put` and `delete` send it. It expects what this client saw last."""
        r, was = self.random, self.shown.get((org, n))
        change, value = {"key": {"org": org, "n": n}}, {"rank": r.randrange(20), "name": r.randrange(NAMES)}
        return change | r.choice(({"value": value, "force": True}, {"delete": True, "force": True}, *(({"value": value},) if not was else (
            {"value": value, "was": was}, {"field": "rank", "value": value["rank"], "was": was["rank"]}, {"delete": True, "was": was}))))

    async def work(self):
        r = self.random
        while not self.stop.is_set():
            (org, other), n, kind = r.sample(range(ORGS), 2), r.randrange(CARDS), r.choices(("charge", "write", "pair", "change"), (30, 25, 20, 25))[0]
            if kind == "charge":
                how = r.choices(("plain", "chained", "reject", "atomic", "mailed"), (35, 15, 10, 25, 15))[0]
                mock = r.choices(("ok", "refuse", "flaky", "drop", "slow", "never"), (50, 10, 15, 10, 10, 5))[0]
                await self.insist(f"bill/{'atomic' if how == 'atomic' else 'charge'}", {"org": org, "id": r.randrange(1 << 50), "how": how, "mock": mock})
            elif kind == "write":
                await self.insist("card/write", {"org": org, "n": n, "rank": r.randrange(-1, 20), "name": r.randrange(-1, NAMES)})
            elif kind == "pair":
                await self.insist("clerk/pair", {"a": org, "b": other, "n": n, "rank": r.randrange(20)})
            else:
                await self.insist("card/cards%23change", self.card(org, n))
            path, body = r.choices((("card/list", org), ("card/everyone", org), ("card/cards%23rows", {"index": "by_rank", "prefix": [org]})), (60, 25, 15))[0]
            mode = r.choice(("frame", "fresh"))
            if not await self.call(r.choice(self.world["ports"]), f"read/{path}", body, {"Stillframe-Consistency": mode}, mode=mode) and path == "card/everyone":
                self.shown = {(org, n): {"rank": rank, "name": name} for org, n, rank, name in self.reply["result"]}
            await asyncio.sleep(r.random() * (0.04 + 3 * self.world["pace"]))


def play(world, folder, options, stop):
    async def main():
        with open(folder / "billing-4.jsonl", "w") as calls:
            await asyncio.gather(watch(world, folder, stop), *(Biller(world, {"calls": calls}, f"4.{i}", stop).work() for i in range(options.billers)))

    urls = [f"http{'s' * options.tls}://{world['access'][str(port)][0]}:{port}" for port in world["ports"]]
    with open(folder / "billing-java.jsonl", "w") as calls, open(folder / "driver.log", "w") as log:
        driver = subprocess.Popen([jdk("java"), "-Xmx128m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", f"{DIST}/lib/*", HERE / "app/Driver.java",
                                   folder / "cluster", str(options.pace_ms), *urls], stdin=subprocess.PIPE, stdout=calls, stderr=log)
        asyncio.run(main())
        driver.communicate()


def provide(requests):
    """Serves outside calls as their paths ask, and appends each to a list."""
    tries = Counter()

    class Provider(BaseHTTPRequestHandler):
        def do_POST(self):
            body, mock = self.rfile.read(int(self.headers["Content-Length"])), self.path[1:]
            tries[body] += 1
            status = {"refuse": 402, "never": 500, "flaky": 503 if tries[body] < 3 else 200, "drop": 200 * (tries[body] > 1)}.get(mock, 200)
            requests.append({"time": time.monotonic(), "call": json.loads(body), "key": self.headers["Idempotency-Key"], "status": status})
            time.sleep((TIMEOUT + 0.5) * (mock == "slow" and tries[body] == 1))
            if status:
                self.wfile.write(f"HTTP/1.1 {status} Mock\r\nConnection: close\r\nContent-Length: {len(body)}\r\n\r\n".encode() + body)

    ThreadingHTTPServer.request_queue_size = 512
    server = ThreadingHTTPServer(("127.0.0.1", PROVIDER), Provider)
    server.handle_error = lambda *_: None  # A node may die in the middle of a call.
    threading.Thread(target=server.serve_forever, daemon=True).start()
