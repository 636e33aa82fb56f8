#!/usr/bin/env python3
"""Loads one cohort into a node of each of two builds, and compares bytes, CPU time and answers.

    experiments/regions/two_builds.py OLD_LAUNCHER NEW_LAUNCHER FOLDER PORT SHEET TRACK OTHER_TRACK

Queries run in turn on both nodes. Linux only.
"""
import collections
import http.client
import os
import pathlib
import shutil
import subprocess
import sys
import time

KINDS = {1: "text", 2: "regions", 3: "marks", 4: "directories", 20: "directories"}
old, new, folder, port, sheet, track, other = sys.argv[1:]
CENSUS = "SELECT sample, count(*) FROM matches WHERE motif = '%s' AND %s GROUP BY sample"
PAIRS = f"""FROM regions a JOIN regions b ON overlapping(a.locus, b.locus)
  WHERE a.track = '{track}' AND b.track = '{other}'"""
QUERIES = {
    "motif inside": CENSUS % ("GAATTC", f"inside(locus, '{track}')"),
    "motif in other": CENSUS % ("GAATTC", f"overlapping(locus, '{other}')"),
    "motif near": CENSUS % ("GAATTC", f"near(locus, '{other}', 500)"),
    "join counted": f"SELECT a.sample, count(*) {PAIRS} GROUP BY a.sample",
    "join listed": f"SELECT a.sample, a.name, b.locus {PAIRS}",
    "nearest": f"""SELECT sample, sum(distance(locus, '{track}')) FROM regions
      WHERE track = '{other}' GROUP BY sample""",
}


class Node:
    def __init__(self, launcher, name, its_port):
        self.launcher, self.port = launcher, its_port
        self.home = pathlib.Path(folder) / name
        self.run(
            "up", "--nodes=1", "--copies=1", f"--port={its_port}", f"--dir={self.home}/cluster"
        )
        self.pid = next(self.home.glob("cluster/*.pid")).read_text().strip()
        self.token = next(self.home.glob("cluster/*token*")).read_text().strip()

    def run(self, *arguments):
        environment = os.environ | {"SEQSHARD_HOME": str(self.home)}
        subprocess.run(
            [self.launcher, *arguments], env=environment, check=True, capture_output=True
        )

    def seconds(self):
        fields = pathlib.Path(f"/proc/{self.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def ask(self, sql):
        link = http.client.HTTPConnection("127.0.0.1", self.port)
        link.request("POST", "/v1/query", sql, {"Authorization": "Bearer " + self.token})
        reply = link.getresponse()
        rows = sorted(reply.read().splitlines())
        assert reply.status == 200, rows
        return rows

    def millis(self, sql):
        before, until, runs = self.seconds(), time.time() + 1, 0
        while time.time() < until:
            self.ask(sql)
            runs += 1
        return (self.seconds() - before) * 1000 / runs

    def bytes(self):
        sizes = collections.Counter()
        for path in self.home.rglob("*"):
            head = path.open("rb").read(12) if path.is_file() else b""
            if head[:8] == b"seqshard" and head[8] in KINDS:
                sizes[KINDS[head[8]]] += path.stat().st_size
        return sizes


nodes = []
try:
    for launcher, name, step in (old, "old", 0), (new, "new", 10):
        nodes.append(Node(launcher, name, int(port) + step))
        nodes[-1].run("load", sheet)
    sizes = [node.bytes() for node in nodes]
    for kind in dict.fromkeys(KINDS.values()):
        print(f"{kind:16}{sizes[0][kind]:12,}{sizes[1][kind]:12,} bytes")
    for name, sql in QUERIES.items():
        assert nodes[0].ask(sql) == nodes[1].ask(sql), name
        rounds = [[node.millis(sql) for node in nodes] for _ in range(8)]
        print(f"{name:16}" + "".join(f"{min(each):12.2f}" for each in zip(*rounds)) + " CPU ms")
finally:
    for node in nodes:
        node.run("down")
        shutil.rmtree(node.home)
