"""Keeps an archive beside a run, kills it now and then, and afterwards takes moments from it (P15)."""

import os
import random
import re
import subprocess
import threading
import time
from datetime import datetime, timezone

from rig import CACHE, DIST, command

GAP, WITHIN = "none was saved from|no base leads to|its moments are from", 3


class Archivist:
    def __init__(self, run):
        self.run, self.folder, self.random = run, run.folder / "archive", random.Random(f"{run.options.seed}-archive")
        self.thread, self.process = threading.Thread(target=self.keep, daemon=True), None
        self.moments = run.world["moments"] = []

    def keep(self):
        self.began, self.ahead = time.monotonic(), time.time() - time.monotonic()
        with open(self.run.folder / "archive.log", "ab") as log:
            while not self.run.stop.is_set():
                self.process = subprocess.Popen([DIST / "bin/stillframe", "archive", self.folder, "--keep", "1d", "--cluster", self.run.cluster.dir], stdin=subprocess.DEVNULL,
                                                stdout=log, stderr=log, env={**os.environ, "STILLFRAME_JAVA_OPTS": f"-Xmx384m -XX:TieredStopAtLevel=1 {CACHE}"})
                self.run.stop.wait(self.random.uniform(50, 100))
                self.moments += [{"exited": self.process.returncode}] * (self.process.poll() is not None)
                self.abandon()
        self.ended = time.monotonic()

    def abandon(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def take(self, count, to, *words):
        """Runs a command at times from all over the run, and yields each moment that it gives. Each refusal is recorded too."""
        self.thread.join()
        for _ in range(4 * count):
            at = self.random.uniform(self.began + 10, self.ended)
            done = command(*words, "--at", datetime.fromtimestamp(at + self.ahead, timezone.utc).isoformat(), check=False)
            self.run.say(f"  {words[0]} at {at - self.run.began:.1f}: {(done.stderr if done.returncode else done.stdout).strip().splitlines()[-1][:220]}")
            if done.returncode:
                self.moments.append({"at": at, "said": done.stderr[-400:], "gap": bool(re.search(GAP, done.stderr)), "left": to.exists()})
                continue
            self.moments.append(moment := {"at": at, "began": at - WITHIN, "frame": int(re.search(r"frame (\d+)", done.stdout)[1])})
            yield moment
            if not (count := count - 1):
                return
