"""Prints the CPU microseconds that a census takes, by kind of thread.

Usage: threads.py RATE SECONDS CLIENT_PID NODE_PID..., while bench sends at that rate.
"""

import collections
import re
import sys
import time
from pathlib import Path

rate, seconds, client, *nodes = map(int, sys.argv[1:])
MICROS_A_TICK = 10_000


def snapshot():
    totals = collections.Counter()
    for pid in [client, *nodes]:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")")[1].split()
        side = "client" if pid == client else "nodes"
        totals[side] += (int(fields[11]) + int(fields[12])) * MICROS_A_TICK
        if pid == client:
            continue
        totals["kernel"] += int(fields[12]) * MICROS_A_TICK
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name = re.sub(r"[-#\d\s]", "", (task / "comm").read_text())
                totals[name[:8]] += int((task / "schedstat").read_text().split()[0]) / 1000
            except OSError:
                pass
    return totals


before = snapshot()
time.sleep(seconds)
each = {name: micros / rate / seconds for name, micros in (snapshot() - before).items()}
answers = 1e6 / (each["client"] + each["nodes"])
print(f"{answers:.0f}/CPUs", *(f"{name}={us:.0f}" for name, us in sorted(each.items()) if us >= 25))
