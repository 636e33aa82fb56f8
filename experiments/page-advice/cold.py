#!/usr/bin/env python3
"""Drops a running node's files from the cache, and asks it for random 24-mers at a low rate.

    cold.py FOLDER PORT RATE

Prints a line for every 5 s. Give the node --cache-bytes, or not. Linux on x86-64, as root.
"""
import ctypes
import glob
import http.client
import os
import random
import sys
import time

PROCESS_MADVISE, MADV_PAGEOUT = 440, 21
folder, port, rate = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
headers = {"Authorization": "Bearer " + open(folder + "/token").read().strip()}
pid = int(open(folder + "/node-0.pid").read())
process = f"/proc/{pid}"
node = http.client.HTTPConnection("127.0.0.1", port)

for mapping in open(process + "/maps"):
    if "/node-0/files/" in mapping:
        start, end = (int(at, 16) for at in mapping.split()[0].split("-"))
        stretch = (ctypes.c_ulong * 2)(start, end - start)
        ctypes.CDLL(None).syscall(PROCESS_MADVISE, os.pidfd_open(pid), stretch, 1, MADV_PAGEOUT, 0)
for path in glob.glob(folder + "/node-0/files/*"):
    with open(path) as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def of_threads(name, count):
    tasks = glob.glob(process + "/task/*")
    return sum(count(task) for task in tasks if open(task + "/comm").read().startswith(name))


def faults(task):
    return int(open(task + "/stat").read().rpartition(")")[2].split()[9])


def cpu_ms(task):
    return int(open(task + "/schedstat").read().split()[0]) / 1e6


def counters():
    return faults(process) - of_threads("warm", faults), of_threads("warm", cpu_ms)


for _ in range(8):
    before, waits = counters(), []
    for _ in range(5 * rate):
        motif = "".join(random.choices("ACGT", k=24))
        sql = f"SELECT count(*) FROM matches WHERE motif = '{motif}' AND mismatches <= 2"
        began = time.time()
        node.request("POST", "/v1/query", sql, headers)
        reply = node.getresponse()
        assert reply.read() and reply.status == 200
        waits.append(time.time() - began)
        time.sleep(max(0, 1 / rate - waits[-1]))
    faulted, warming = (now - then for now, then in zip(counters(), before))
    median = 1e3 * sorted(waits)[len(waits) // 2]
    print(
        f"{faulted / len(waits):.1f} faults, median {median:.1f} ms; warming {warming:.0f} CPU ms"
    )
