#!/usr/bin/env python3
"""Checks region queries against bedtools on a local cluster, and times both.

    seqshard synth ... COHORT; seqshard up --dir CLUSTER; seqshard load COHORT/samples.tsv
    experiments/regions/against_bedtools.py COHORT CLUSTER URL [WORD]

Adds two tracks to every sample: a variant a kilobase, and domains of up to 2 Mb. bedtools gets all
samples in one sorted file, with the sample's name in front of the chrom. WORD picks cases.
"""
import collections
import random
import subprocess
import sys

from loaded import child_seconds, cohort, query, rows, samples, seqshard, time_query


def add_tracks():
    dice = random.Random(1)
    sheet = ["sample\ttrack:variant\ttrack:domain"]
    for sample in samples:
        ends = collections.Counter()
        for chrom, _, end, *_ in rows(sample, "peak"):
            ends[chrom] = max(ends[chrom], int(end))
        for track, spacing, longest in ("variant", 1000, 1), ("domain", 1_000_000, 2_000_000):
            with open(cohort / f"{sample}.{track}.bed", "w") as out:
                for chrom, end in ends.items():
                    for _ in range(end // spacing):
                        start = dice.randrange(end)
                        stop = min(end, start + dice.randint(1, longest))
                        print(chrom, start, stop, ".", 0, dice.choice("+-"), sep="\t", file=out)
        sheet.append(f"{sample}\t{sample}.variant.bed\t{sample}.domain.bed")
    (cohort / "more.tsv").write_text("\n".join(sheet) + "\n")
    for track in "gene", "peak", "variant", "domain":
        flat = sorted(
            (f"{s}:{c}", int(b), *rest) for s in samples for c, b, *rest in rows(s, track)
        )
        (cohort / f"{track}.bed").write_text("".join("\t".join(map(str, r)) + "\n" for r in flat))


def compare(name, sql, command, value):
    """Both sides come down to one number a sample: the query's rows summed, and value(line)."""
    before = child_seconds()
    lines = subprocess.check_output(["bash", "-c", command], cwd=cohort, text=True).splitlines()
    theirs = child_seconds() - before
    expected, actual = collections.Counter(), collections.Counter()
    for line in lines:
        expected[line.split(":")[0]] += value(line.split("\t"))
    for line in query(sql).decode().splitlines()[1:]:
        sample, number = line.split("\t")[:2]
        actual[sample] += int(number or 0)
    wait, cpu = time_query(sql)
    verdict = "same" if +expected == +actual and +expected else "DIFFERENT"
    print(
        f"{name:38} {verdict} {sum(actual.values()):>13,}  wait {wait:7.1f} ms"
        f"  CPU {cpu:7.1f} ms  bedtools CPU {theirs * 1e3:6.0f} ms",
        flush=True,
    )


def join(a, b, on, measure="count(*)", where=""):
    return (
        f"SELECT a.sample, {measure} FROM regions a JOIN regions b ON {on}"
        f" WHERE a.track = '{a}' AND b.track = '{b}' {where} GROUP BY a.sample"
    )


def test(track, condition, measure="count(*)"):
    return f"SELECT sample, {measure} FROM regions WHERE track = '{track}' AND {condition} GROUP BY sample"


def one(_):
    return 1


def last(fields):
    return int(fields[-1])


INTERSECT = "bedtools intersect -sorted"
OVERLAP = "overlapping(a.locus, b.locus)"
GENE = rows(samples[0], "gene")[7][3]
# bedtools window -w D keeps gaps below D, and closest -d reports a gap plus one unless they overlap.
CASES = [
    (
        "gene-peak join",
        join("gene", "peak", OVERLAP),
        f"{INTERSECT} -c -a gene.bed -b peak.bed",
        last,
    ),
    (
        "variants inside peaks, join",
        join("variant", "peak", "inside(a.locus, b.locus)"),
        f"{INTERSECT} -c -F 1 -a peak.bed -b variant.bed",
        last,
    ),
    (
        "variants inside peaks, test",
        test("variant", "inside(locus, 'peak')"),
        f"{INTERSECT} -u -f 1 -a variant.bed -b peak.bed",
        one,
    ),
    (
        "variant-gene pairs, listed",
        "SELECT a.sample, a.chrom_start, a.chrom, b.name FROM regions a JOIN regions b"
        f" ON {OVERLAP} WHERE a.track = 'variant' AND b.track = 'gene'",
        f"{INTERSECT} -wa -wb -a variant.bed -b gene.bed",
        lambda fields: int(fields[1]),
    ),
    (
        "overlap length, same strand",
        join(
            "domain",
            "gene",
            "overlapping(a.locus, b.locus, 'same')",
            "sum(overlap_length(a.locus, b.locus))",
        ),
        f"{INTERSECT} -s -wo -a domain.bed -b gene.bed",
        last,
    ),
    (
        "genes with no peak",
        test("gene", "NOT overlapping(locus, 'peak')"),
        f"{INTERSECT} -v -a gene.bed -b peak.bed",
        one,
    ),
    (
        "2 Mb domains with a gene opposite",
        test("domain", "overlapping(locus, 'gene', 'opposite')"),
        f"{INTERSECT} -u -S -a domain.bed -b gene.bed",
        one,
    ),
    (
        "peaks 100 kb from any gene",
        test("peak", "NOT near(locus, 'gene', 100000)"),
        "bedtools window -v -w 100001 -a peak.bed -b gene.bed",
        one,
    ),
    (
        "the same, by distance",
        test("peak", "distance(locus, 'gene') > 100000"),
        "bedtools window -v -w 100001 -a peak.bed -b gene.bed",
        one,
    ),
    (
        "covered bases",
        test("gene", "TRUE", "covered_bases(locus)"),
        "bedtools merge -i gene.bed",
        lambda fields: int(fields[2]) - int(fields[1]),
    ),
    (
        "distance to the nearest gene",
        test("peak", "TRUE", "sum(distance(locus, 'gene'))"),
        "bedtools closest -d -t first -a peak.bed -b gene.bed",
        lambda fields: max(0, last(fields) - 1),
    ),
    (
        "window in one sample",
        test(
            "variant",
            f"sample = '{samples[0]}' AND chrom = 'chr2' AND chrom_end > 1000000 AND chrom_start < 1050000",
        ),
        f"printf '{samples[0]}:chr2\\t1000000\\t1050000\\n' | bedtools intersect -u -a variant.bed -b -",
        one,
    ),
    (
        "window in all samples",
        test("variant", "chrom = 'chr2' AND chrom_end > 1000000 AND chrom_start < 1050000"),
        "awk '$1 ~ /:chr2$/ && $3 > 1000000 && $2 < 1050000' variant.bed",
        one,
    ),
]
for distance in 5_000, 100_000:
    near = f"near(a.locus, b.locus, {distance})"
    window = f"bedtools window -c -w {distance + 1}"
    CASES += [
        (
            f"gene-peak join within {distance:,}",
            join("gene", "peak", near),
            f"{window} -a gene.bed -b peak.bed",
            last,
        ),
        (
            f"peaks within {distance:,} of one gene",
            join("gene", "peak", near, where=f"AND a.name = '{GENE}'"),
            f"grep -w {GENE} gene.bed | {window} -a - -b peak.bed",
            last,
        ),
    ]

if not (cohort / "domain.bed").exists():
    add_tracks()
seqshard("amend", "more.tsv")
for case in CASES:
    if "".join(sys.argv[4:]) in case[0]:
        compare(*case)
