"""scatter.py PORT NODES GROUPS ROWS_PER_SECOND SECONDS: gives each group about one update for each tick. Prints the rows written."""
import asyncio
import random
import sys
import time

port, nodes, groups, rate, seconds = map(int, sys.argv[1:])
UPDATES_PER_SECOND = 50 * groups
CONNECTIONS = 6 * groups
ROWS = -(-rate // UPDATES_PER_SECOND)


async def client(number):
    reader, writer = await asyncio.open_connection("127.0.0.1", port + number % nodes)
    gap = CONNECTIONS / UPDATES_PER_SECOND
    due = time.monotonic() + random.random() * gap
    end = time.monotonic() + seconds
    written = 0
    while max(due, time.monotonic()) < end:
        await asyncio.sleep(due - time.monotonic())
        due += gap
        body = b'{"seed":%d,"rows":%d}' % (random.getrandbits(31), ROWS)
        writer.write(b"POST /v1/update/rows/scatter HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))
        head = (await reader.readuntil(b"\r\n\r\n")).lower()
        await reader.readexactly(int(head.split(b"content-length:")[1].split(b"\r\n")[0]))
        written += ROWS if head.startswith(b"http/1.1 200") else 0
    return written


async def main():
    print(sum(await asyncio.gather(*map(client, range(CONNECTIONS)))))


asyncio.run(main())
