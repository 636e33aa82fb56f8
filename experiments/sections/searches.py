#!/usr/bin/env python3
"""The CPU time of all nodes for one kind of search, on a cluster that "up" started. Linux only.

    java -cp 'target/classes:target/lib/*' experiments/sections/DrawMotifs.java > motifs
    experiments/sections/searches.py FOLDER PORT motifs SECONDS alu:local alu/gene:seek guide4 batch

A case may name a way of searching after a colon. The digest is that of its first answers, so it
must be the same for every way and every release.
"""
import glob
import hashlib
import http.client
import random
import sys
import time

folder, port, motif_file, seconds, *cases = sys.argv[1:]
motifs = open(motif_file).read().split()
headers = {"Authorization": "Bearer " + open(folder + "/token").read().strip()}
pids = [open(path).read().strip() for path in glob.glob(folder + "/node-*.pid")]
node = http.client.HTTPConnection("127.0.0.1", int(port))


def cpu_ms():
    return 10 * sum(int(t) for pid in pids for t in open(f"/proc/{pid}/stat").read().split()[13:15])


def drawn(number, letters):
    return "".join(random.Random(number).choices("ACGT", k=letters))


def count(some, mismatches, more="", key="motif"):
    listed = "', '".join(some)
    return (
        f"SELECT {key}, count(*) FROM matches WHERE motif IN ('{listed}')"
        f" AND mismatches <= {mismatches} {more} GROUP BY {key}"
    )


def listing(some):
    listed = "', '".join(some)
    return (
        "SELECT motif, sample, chrom, chrom_start, strand FROM matches"
        f" WHERE motif IN ('{listed}') AND mismatches <= 2"
    )


def batch(number):
    return listing(motifs[8 + number % 60 * 10_000 :][:10_000])


def regions(track, test):
    return (
        f"SELECT sample, count(*) FROM regions WHERE track = '{track}' AND {test} GROUP BY sample"
    )


PAIRS = (
    "regions a JOIN regions b ON overlapping(a.locus, b.locus)"
    " WHERE a.track = 'peak' AND b.track = 'gene'"
)
PAM = "AND pam = 'NGG'"
QUERIES = {
    "alu": lambda i: count([motifs[i % 8]], 2, key="sample"),
    "alu/gene": lambda i: count([motifs[i % 8]], 2, "AND inside(locus, 'gene')", "sample"),
    "alu/promoter": lambda i: count([motifs[i % 8]], 2, "AND inside(locus, 'promoter')", "sample"),
    "guide4": lambda i: count([drawn(i, 20)], 4),
    "guide4pam": lambda i: count([drawn(i, 20)], 4, PAM),
    "guides20": lambda i: count([drawn(20 * i + j, 20) for j in range(20)], 4, PAM),
    "6k0": lambda i: count([drawn(i, 6)], 0),
    "8k1": lambda i: count([drawn(i, 8)], 1),
    "8k0": lambda i: count([drawn(i, 8)], 0),
    "8k0/promoter": lambda i: count([drawn(i, 8)], 0, "AND inside(locus, 'promoter')"),
    "10k0": lambda i: count([drawn(i, 10)], 0),
    "10k1": lambda i: count([drawn(i, 10)], 1),
    "12k0": lambda i: count([drawn(i, 12)], 0),
    "12k1": lambda i: count([drawn(i, 12)], 1),
    "16k2": lambda i: count([drawn(i, 16)], 2),
    "24k2": lambda i: count([drawn(i, 24)], 2),
    "batch": batch,
    "alus": lambda i: count(motifs[:8], 2, key="sample"),
    "alus/listed": lambda i: listing(motifs[:8]),
    "join": lambda i: f"SELECT a.sample, count(*) FROM {PAIRS} GROUP BY a.sample",
    "join/listed": lambda i: f"SELECT a.sample, a.name, b.chrom_start FROM {PAIRS}",
    "overlapping": lambda i: regions("gene", "overlapping(locus, 'peak')"),
    "near": lambda i: regions("peak", "near(locus, 'gene', 100000)"),
    "letters": lambda i: "SELECT sample, sequence_at(locus, 20, 20) FROM matches"
    f" WHERE motif = '{drawn(i, 9)}'",
}

for case in cases:
    name, _, search = case.partition(":")
    digest = hashlib.md5()
    answers = []
    asked = 0
    cpu, began = cpu_ms(), time.time()
    while asked % 8 or time.time() < began + float(seconds):
        node.request(
            "POST", "/v1/query?search=" + (search or "auto"), QUERIES[name](asked), headers
        )
        reply = node.getresponse()
        answer = reply.read()
        assert reply.status == 200, answer
        answers += [answer] * (asked < 2)
        asked += 1
    cpu, wait = (cpu_ms() - cpu) / asked, 1e3 * (time.time() - began) / asked
    for answer in answers:
        digest.update(b"".join(sorted(answer.splitlines())))
    print(f"{case} {cpu:.2f} cpu {wait:.1f} wait {digest.hexdigest()[:4]}", flush=True)
