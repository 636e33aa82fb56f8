#!/usr/bin/env python3
"""Times sequence_at, export, statistics and casts on a local cluster with a synthetic cohort.

    experiments/regions/after_census.py ANY_FOLDER CLUSTER URL
"""
import time

from loaded import query, seqshard, time_query

HITS = "FROM matches WHERE motif = 'CACGTGAC'"
LENGTHS = "SELECT track, {}(chrom_end - chrom_start) FROM regions GROUP BY 1"
NAMES = "SELECT max({}(CAST(chrom_end AS TEXT) AS BIGINT)) FROM regions"
QUERIES = {
    "hits": f"SELECT locus {HITS}",
    "hits with flanks": f"SELECT locus, sequence_at(locus, 20, 20) {HITS}",
    "the same, reversed": f"SELECT locus, revcomp(sequence_at(locus, 20, 20)) {HITS}",
    "the first ten": f"SELECT locus, sequence_at(locus, 20, 20) {HITS} LIMIT 10",
    "one gene in all samples": "SELECT sequence_at(locus) FROM regions WHERE track = 'gene'"
    " AND name = '{gene}'",
    "all promoters": "SELECT sequence_at(locus) FROM regions WHERE track = 'promoter'",
    "max length": LENGTHS.format("max"),
    "median length": LENGTHS.format("median"),
    "percentile": "SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY chrom_end) FROM regions",
    "corr": "SELECT corr(chrom_start, chrom_end - chrom_start) FROM regions",
    "cast": NAMES.format("CAST"),
    "try_cast": NAMES.format("try_cast"),
}

gene = query("SELECT min(name) FROM regions WHERE track = 'gene'").split()[1].decode()
print("regions:", int(query("SELECT count(*) FROM regions").split()[1]))
for name, text in QUERIES.items():
    sql = text.replace("{gene}", gene)
    wait, cpu = time_query(sql)
    answer = query(sql)
    size = f"{len(answer.splitlines()) - 1:,} rows, {len(answer):,} bytes"
    print(f"{name:24} wait {wait:8.1f} ms  CPU {cpu:8.1f} ms  {size}", flush=True)
for region in "chr1:100001-101000", "chr1":
    began = time.perf_counter()
    size = len(seqshard("export", "S00001", region))
    print(f"export {region}: {time.perf_counter() - began:.2f} s, {size:,} bytes")
