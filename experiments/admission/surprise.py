"""Times censuses while each node has 60 queries that cost far more than their estimate.

Usage: surprise.py TOKEN_FILE PORT..., against a cluster with one sample of a million contigs.
"""

import collections
import http.client
import random
import sys
import threading
import time
from pathlib import Path

token_file, *ports = sys.argv[1:]
headers = {"Authorization": "Bearer " + Path(token_file).read_text().strip()}
HEAVY = (
    "SELECT count(*) FROM"
    " (SELECT chrom, count(*) FROM matches WHERE motif = 'ACGT' GROUP BY chrom) WHERE chrom LIKE 'c%'"
)
outcomes = collections.Counter()


def ask(port, sql):
    connection = http.client.HTTPConnection("127.0.0.1", int(port), 30)
    connection.request("POST", "/v1/query?timeout=20", sql, headers)
    reply = connection.getresponse()
    reply.read()
    connection.close()
    return reply.status


def census():
    motif = "".join(random.choices("ACGT", k=24))
    start = time.monotonic()
    status = ask(
        random.choice(ports),
        f"SELECT sample, count(*) FROM matches WHERE motif = '{motif}' AND mismatches <= 2"
        " GROUP BY sample",
    )
    return (time.monotonic() - start) * 1000 if status == 200 else float("inf")


for port in ports:
    ask(port, HEAVY)
for _ in range(1000):
    census()
for port in ports * 60:
    threading.Thread(target=lambda p=port: outcomes.update([ask(p, HEAVY)]), daemon=True).start()
waits = []
end = time.monotonic() + 10
while time.monotonic() < end:
    waits.append(census())
    time.sleep(0.02)
waits.sort()
print(f"{len(waits)} censuses, median {waits[len(waits) // 2]:.0f} ms, worst {waits[-1]:.0f} ms")
print("heavy queries by status after 10 s:", dict(outcomes))
