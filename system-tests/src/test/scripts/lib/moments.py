"""Records transfers with their frames and times, and compares what an archive gives with the record.

moments.py load WORK PORT...                 runs until WORK/enough exists
moments.py check WORK PORT FRAME TIME_MS     a restored cluster, and WORK/export
"""
import itertools, json, os, random, sys, threading, time, urllib.request
from typing import Any

ACCOUNTS, WRITERS, REACH_MS = 16, 3, 3000
work = sys.argv[2]
record: list[dict[str, Any]] = []


def call(ports: list[str], path: str, argument: object, headers: dict[str, str]) -> Any:
    deadline = time.time() + 90
    while True:
        url = f"http://127.0.0.1:{random.choice(ports)}/v1/{path}"
        try:
            return json.load(urllib.request.urlopen(urllib.request.Request(url, json.dumps(argument).encode(), headers), timeout=3))
        except OSError as failure:
            if time.time() > deadline:
                print(f"{path}: {failure}", flush=True)
                os._exit(1)
            time.sleep(0.05)


def write(writer: int) -> None:
    dice = random.Random(writer)
    for id in itertools.count(writer + 1, WRITERS):
        if os.path.exists(f"{work}/enough"):
            return
        transfer = dict(zip(("from", "to"), dice.sample(range(ACCOUNTS), 2)), id=id)
        sent = time.time() * 1000
        answer = call(sys.argv[3:], "update/bank/transfer", transfer, {"Idempotency-Key": f"t{id}"})
        record.append({**transfer, "frame": int(answer["frame"]), "sent": sent, "acknowledged": time.time() * 1000})
        time.sleep(0.05)


if sys.argv[1] == "load":
    writers = [threading.Thread(target=write, args=(writer,)) for writer in range(WRITERS)]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    with open(f"{work}/record", "w") as file:
        json.dump(record, file)
else:
    record = json.load(open(f"{work}/record"))
    frame, at = int(sys.argv[4]), int(sys.argv[5])
    for each in record:
        if each["sent"] > at if each["frame"] <= frame else each["acknowledged"] <= at - REACH_MS:
            sys.exit(f"the time {at} gave the frame {frame}, despite {each}")
    held = [each for each in record if each["frame"] <= frame]
    exported = {row["key"]: row["value"]["ids"] for row in map(json.loads, open(f"{work}/export/bank.lines.jsonl"))}
    for account in range(ACCOUNTS):
        model = sorted([-each["id"] for each in held if each["from"] == account] + [each["id"] for each in held if each["to"] == account])
        restored = call(sys.argv[3:4], "read/bank/entries", account, {"Stillframe-Consistency": "fresh"})["result"]
        for name, found in ("restored", restored), ("exported", exported.get(account, [])):
            if sorted(found) != model:
                sys.exit(f"the {name} account {account} has {len(found)} entries, not {len(model)}. These differ: {set(found) ^ set(model)}")
    print(f"{len(held)} of {len(record)} transfers, as in the model")
