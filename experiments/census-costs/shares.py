"""Prints the shares of the stages of a census in async-profiler's collapsed stacks, in percent."""

import collections
import fileinput
import re

# The first that occurs in a stack takes it.
STAGES = {
    "jit": "CompileBroker",
    "gc": "WorkerThread::run|G1|VMThread",
    "regions": "index/regions/|index/marks/|Verdict",
    "settle": "index/match/|index/text/",
    "seek": "index/suffix/|Seeker|Found",
    "plan": "query/sql/|calcite",
    "http": "server/http/",
    "gateway": "query/gateway/",
    "shard": "query/shard/",
    "net": "grpc|netty",
    "threads": "ForkJoinPool|ThreadPoolExecutor",
    "other": "",
}

stages, classes = collections.Counter(), collections.Counter()
for line in fileinput.input():
    stack, count = line.rsplit(" ", 1)
    stages[next(name for name, pattern in STAGES.items() if re.search(pattern, stack))] += int(
        count
    )
    if own := re.findall(r"org/seqshard/[\w/]*/(\w+)", stack):
        classes[own[-1]] += int(count)


def shares(counts):
    percent = ((name, round(100 * count / stages.total())) for name, count in counts)
    return " ".join(f"{name} {share}" for name, share in percent if share)


print(shares(stages.most_common()), "| innermost:", shares(classes.most_common(7)))
