"""Places numbered orders without a pause, each under its number as its idempotency key, until the file WORK/enough exists.

It calls the port in WORK/port, and repeats an order until it is acknowledged, wherever that file then points. It never
repeats one that was. At the end it prints how many there were, and how many had been refused as stopped, or in doubt.
"""
import http.client, itertools, json, os, sys, threading, time

WORK, numbers, stopped, doubted, placed = sys.argv[1], itertools.count(), set(), set(), []

def place(n):
    link = http.client.HTTPConnection("127.0.0.1", int(open(f"{WORK}/port").read()), timeout=10)
    try:
        link.request("POST", "/v1/update/orders/place", str(n), {"Idempotency-Key": f"order-{n}"})
        return json.loads(link.getresponse().read()).get("error", {}).get("code")
    except ConnectionRefusedError:
        return "unavailable"
    except (OSError, ValueError, http.client.HTTPException):
        return "outcome_unknown"
    finally:
        link.close()

def client():
    while not os.path.exists(f"{WORK}/enough"):
        n = next(numbers)
        while code := place(n):
            {"stopped": stopped, "outcome_unknown": doubted}.get(code, set()).add(n)
            time.sleep(0.2)
        placed.append(n)
        time.sleep(0.01)

clients = [threading.Thread(target=client, daemon=True) for _ in range(8)]
[each.start() for each in clients]
[each.join() for each in clients]
print(len(placed), len(stopped), len(doubted))
