"""Players with one connection per endpoint. Usage: players.py PAYLOAD_BYTES ADDRESS:PORT...

Each sends a request 20 ms after its previous one, or at its reply if that is later. It appends "TIME INDEX GAP_MILLISECONDS" to
the file gaps for each reply, and "TIME INDEX ERROR" to the file broken if its connection ends.
"""
import asyncio
import sys
import time

REQUEST_INTERVAL_SECONDS = 0.02


async def run_player(index, endpoint, request, gaps):
    try:
        reader, writer = await asyncio.open_connection(*endpoint.split(":"))
        reply_time = time.time()
        while True:
            send_time = time.time()
            writer.write(request)
            await reader.readuntil(b"\n")
            gap_seconds, reply_time = time.time() - reply_time, time.time()
            print(f"{reply_time:.3f} {index} {round(1000 * gap_seconds)}", file=gaps)
            await asyncio.sleep(send_time + REQUEST_INTERVAL_SECONDS - time.time())
    except (OSError, EOFError) as error:
        with open("broken", "a") as broken:
            print(time.time(), index, repr(error), file=broken)


async def run_players():
    value = b"x" * int(sys.argv[1])
    request = b"*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%s\r\n" % (len(value), value)
    with open("gaps", "a", buffering=1) as gaps:
        await asyncio.gather(*(run_player(index, endpoint, request, gaps) for index, endpoint in enumerate(sys.argv[2:], 1)))


asyncio.run(run_players())
