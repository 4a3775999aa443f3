"""Records transfers with their frames, and compares a restored cluster with the record.

moments.py load WORK PORT...    runs until WORK/enough exists
moments.py check WORK PORT FRAME
"""
import itertools, json, os, random, sys, threading, time, urllib.request

ACCOUNTS, WRITERS = 16, 3
work = sys.argv[2]


def call(ports, path, argument, headers):
    deadline = time.time() + 90
    while True:
        url = f"http://127.0.0.1:{random.choice(ports)}/v1/{path}"
        try:
            return json.load(urllib.request.urlopen(urllib.request.Request(url, json.dumps(argument).encode(), headers), timeout=3))
        except Exception as failure:
            if time.time() > deadline:
                print(f"{path}: {failure}", flush=True)
                os._exit(1)
            time.sleep(0.05)


def write(writer, record):
    dice = random.Random(writer)
    for id in itertools.count(writer + 1, WRITERS):
        if os.path.exists(f"{work}/enough"):
            return
        transfer = dict(zip(("from", "to"), dice.sample(range(ACCOUNTS), 2)), id=id)
        answer = call(sys.argv[3:], "update/bank/transfer", transfer, {"Idempotency-Key": f"t{id}"})
        record.append(transfer | {"frame": int(answer["frame"]), "token": answer["token"]})
        time.sleep(0.05)


if sys.argv[1] == "load":
    record = []
    writers = [threading.Thread(target=write, args=(writer, record)) for writer in range(WRITERS)]
    for writer in writers:
        writer.start()
    for writer in writers:
        writer.join()
    with open(f"{work}/record", "w") as file:
        json.dump(record, file)
else:
    record = json.load(open(f"{work}/record"))
    held = [each for each in record if each["frame"] <= int(sys.argv[4])]
    for account in range(ACCOUNTS):
        model = sorted([-each["id"] for each in held if each["from"] == account] + [each["id"] for each in held if each["to"] == account])
        found = call(sys.argv[3:4], "read/bank/entries", account, {"Stillframe-Consistency": "fresh"})["result"]
        if sorted(found) != model:
            sys.exit(f"account {account} has {len(found)} entries, not {len(model)}. These differ: {set(found) ^ set(model)}")
    print(f"{len(held)} of {len(record)} transfers, as in the model")
