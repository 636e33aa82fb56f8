"""A local cluster and the synthetic cohort in it, named by a script's first three arguments."""
import os
import pathlib
import resource
import statistics
import subprocess
import sys
import time
import urllib.request

cohort, cluster, url = pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]), sys.argv[3]
samples = sorted(path.name.split(".")[0] for path in cohort.glob("S*.gene.bed"))
TOKEN = (cluster / "token").read_text().strip()
SEQSHARD = pathlib.Path(__file__).resolve().parents[2] / "seqshard"


def seqshard(*arguments):
    """Runs a command in the cohort's folder."""
    environment = {**os.environ, "SEQSHARD_URL": url, "SEQSHARD_TOKEN": TOKEN}
    command = [os.environ.get("SEQSHARD", SEQSHARD), *arguments]
    return subprocess.check_output(command, cwd=cohort, env=environment, text=True)


def rows(sample, track):
    return [
        line.split("\t") for line in (cohort / f"{sample}.{track}.bed").read_text().splitlines()
    ]


def query(sql, options="format=tsv"):
    request = urllib.request.Request(
        f"{url}/v1/query?{options}", sql.encode(), {"Authorization": f"Bearer {TOKEN}"}
    )
    with urllib.request.urlopen(request) as reply:
        return reply.read()


def cluster_seconds():
    stats = [pathlib.Path(f"/proc/{pid.read_text().strip()}/stat") for pid in cluster.glob("*.pid")]
    ticks = sum(int(field) for stat in stats for field in stat.read_text().split()[13:15])
    return ticks / os.sysconf("SC_CLK_TCK")


def child_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def time_query(sql, options="format=tsv"):
    """The median wait and the nodes' mean CPU time, in ms, after as long a warm-up."""
    for _ in "warm", "timed":
        waits, before = [], cluster_seconds()
        while len(waits) < 3 or sum(waits) < 1.5:
            began = time.perf_counter()
            query(sql, options)
            waits.append(time.perf_counter() - began)
    return statistics.median(waits) * 1e3, (cluster_seconds() - before) / len(waits) * 1e3
