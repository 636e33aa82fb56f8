#!/usr/bin/env python3
"""Times an analyst's commands and queries on a local cluster, and checks searches against seqkit.

    seqshard synth ... COHORT; seqshard up --dir CLUSTER; seqshard load COHORT/samples.tsv
    experiments/regions/features.py COHORT CLUSTER URL ROWS MOTIFS

Region files get ROWS rows, and the motif list MOTIFS motifs. The script changes the cluster's
samples, and ends with a purge. A command runs once, and its CPU time includes the client's.
"""
import random
import subprocess
import sys
import time

from loaded import (
    child_seconds,
    cluster_seconds,
    cohort,
    query,
    rows,
    samples,
    seqshard,
    time_query,
)

ROWS, MOTIFS = int(sys.argv[4]), int(sys.argv[5])
FIRST, LAST = samples[0], samples[-1]
dice = random.Random(1)
chr1 = "".join((cohort / f"{FIRST}.fa").read_text().split(">")[1].split("\n")[1:]).upper()

FILES = {
    "bed": "chr1\t{0}\t{1}\tn{2}\t0\t+",
    "narrowPeak": "chr1\t{0}\t{1}\tpeak_{2}\t{2}\t.\t1.{0}\t2.{1}\t3.{2}\t7",
    "broadPeak": "chr1\t{0}\t{1}\tpeak_{2}\t{2}\t.\t1.{0}\t2.{1}\t3.{2}",
    "gff3": "chr1\t.\tgene\t{0}\t{1}\t.\t+\t.\tID=g{2};Name=G{2};biotype=protein_coding",
    "gtf": 'chr1\t.\texon\t{0}\t{1}\t.\t+\t.\tgene_id "g{2}"; transcript_id "t{2}"; level 2;',
    "vcf": "1\t{0}\trs{2}\tA\tT\t30\tPASS\tAF=0.{2}",
}


def report(name, wait, cpu, note=""):
    print(f"{name:44} wait {wait:9.1f} ms  CPU {cpu:9.1f} ms  {note}", flush=True)


def command(name, *arguments):
    began, before = time.perf_counter(), cluster_seconds() + child_seconds()
    output = seqshard(*arguments)
    cpu = cluster_seconds() + child_seconds() - before
    report(name, (time.perf_counter() - began) * 1e3, cpu * 1e3)
    return output


def ask(name, sql, options="format=tsv"):
    report(name, *time_query(sql, options), f"{len(query(sql, options)):,} bytes")


def sheet(header, *lines):
    (cohort / "change.tsv").write_text("\n".join([header, *lines]) + "\n")
    return "change.tsv"


def seqkit(motifs, pam):
    """Motif, strand and start of the first sample's exact hits."""
    (cohort / "sites.fa").write_text("".join(f">{m}\n{m}{pam}\n" for m in motifs))
    arguments = ["seqkit", "locate", "-i", "-d" if pam else "-F", "-f", "sites.fa", f"{FIRST}.fa"]
    lines = subprocess.check_output(arguments, cwd=cohort, text=True).splitlines()[1:]
    return sorted(
        f"{motif}\t{chrom}\t{strand}\t{int(start) - 1 + (len(pam) if strand == '-' else 0)}"
        for chrom, motif, _, strand, start, *_ in (line.split("\t") for line in lines)
    )


def motif_list(name, motifs, pam=""):
    (cohort / "motifs.txt").write_text("\n".join(motifs) + "\n")
    join = "FROM motifs JOIN matches USING (motif) WHERE " + (f"pam = '{pam}'" if pam else "TRUE")
    counts = f"SELECT motif, count(*) {join} AND mismatches <= 2 GROUP BY motif"
    command(name, "query", "--motifs", "motifs.txt", counts)
    places = f"SELECT motif, chrom, strand, chrom_start {join} AND sample = '{FIRST}'"
    ours = sorted(seqshard("query", "--motifs", "motifs.txt", places).splitlines()[1:])
    print(f"  {len(ours):,} exact hits:", "same" if ours == seqkit(motifs, pam) else "DIFFERENT")


def draw(count, letters, before=""):
    motifs = set()
    while len(motifs) < count:
        start = dice.randrange(len(chr1) - letters - 3)
        motif = chr1[start : start + letters]
        if "N" not in motif and chr1.startswith(before, start + letters + 1):
            motifs.add(motif)
    return sorted(motifs)


def queries():
    gene = rows(FIRST, "gene")[7][3]
    hits = f"FROM matches WHERE motif = '{draw(1, 24)[0]}' AND mismatches <= 2"
    peaks = "FROM regions WHERE track = 'peak'"
    pairs = "FROM regions p JOIN regions g ON {} WHERE p.track = 'peak' AND g.track = 'gene'"
    overlaps = pairs.format("overlapping(p.locus, g.locus)")
    ask("one guide with a PAM", f"SELECT count(*) {hits} AND pam = 'NRG'")
    ask("a motif's hits, nearest gene", f"SELECT sample, nearest_name(locus, 'gene') {hits}")
    ask("every peak, nearest gene", f"SELECT locus, nearest_name(locus, 'gene') {peaks}")
    ask(
        "every peak, nearest gene and promoter",
        f"SELECT distance(locus, 'gene'), distance(locus, 'promoter') {peaks}",
    )
    ask("mean distance", f"SELECT sample, avg(distance(locus, 'gene')) {peaks} GROUP BY 1")
    ask(
        "stranded test",
        "SELECT count(*) FROM regions WHERE track = 'promoter'"
        " AND overlapping(locus, 'gene', 'opposite')",
    )
    ask("overlap length", f"SELECT sum(overlap_length(p.locus, g.locus)) {overlaps}")
    ask("coverage", "SELECT sample, track, covered_bases(locus) FROM regions GROUP BY 1, 2")
    for distance in 5_000, 100_000:
        near = pairs.format(f"near(p.locus, g.locus, {distance})")
        ask(
            f"peaks within {distance:,} of one gene",
            f"SELECT p.sample, count(*) {near} AND g.name = '{gene}' GROUP BY 1",
        )
    ask(
        "a window in all samples",
        f"SELECT count(*) {peaks} AND chrom = 'chr1' AND chrom_start BETWEEN 200000 AND 250000",
    )
    for kind in "tsv", "csv", "json", "bed", "arrow":
        ask(f"all regions as {kind}", "SELECT * FROM regions", f"format={kind}")
    motif_list("motif list", draw(MOTIFS, 24))
    motif_list("guides with a PAM", draw(max(1, MOTIFS // 1000), 20, before="GG"), "NGG")


def changes():
    command("dry run of the cohort", "load", "--dry-run", "samples.tsv")
    for kind, row in FILES.items():
        with open(cohort / f"rows.{kind}", "w") as out:
            out.write("##fileformat=VCFv4.3\n" if kind == "vcf" else "")
            for number in range(ROWS):
                start = dice.randrange(1, len(chr1) - 500)
                print(row.format(start, start + dice.randrange(500), number), file=out)
        cell = f"{FIRST}\trows.{kind}?alias=1=chr1&absent=skip"
        command(f"add a {kind} track", "amend", sheet(f"sample\ttrack:{kind}", cell))
    promoters = sheet("sample\ttrack:bed", f"{FIRST}\trows.gff3?promoters")
    command("replace a track by promoters", "amend", "--replace", promoters)
    cells = (f"{sample}\t{sample}.peak.bed" for sample in samples)
    command("add a track to every sample", "amend", sheet("sample\ttrack:again", *cells))
    command("retag", "retag", FIRST, "other")
    ask("an earlier version", "SELECT count(*) FROM regions", "format=tsv&version=1")
    with open(cohort / "haplotypes.fa", "w") as out:
        for sample in samples[:4]:
            out.write((cohort / f"{sample}.fa").read_text().replace(">", f">{sample}#1#"))
    split = sheet("sample\tfasta", "*\thaplotypes.fa?split=haplotype")
    command("load four haplotypes from one FASTA", "load", split)
    command("replace a sample", "load", "--replace", sheet("sample\tfasta", f"{FIRST}\t{LAST}.fa"))
    command("remove a sample", "remove", LAST)
    command("purge", "purge")
    command("verify the purge", "purge", "--verify")


queries()
changes()
