-- One query a line. Each gives some rows on the tiny cohort.

-- Censuses
SELECT sample, count(*) AS hits FROM matches WHERE motif = 'ACGTTG' AND mismatches <= 2 AND inside(locus, 'promoter') AND tagged(sample, 'lung', 'treated') GROUP BY sample
SELECT sample, count(*) AS hits FROM matches WHERE motif = 'ACGTTG' AND mismatches < 2 GROUP BY 1 HAVING count(*) > 3 ORDER BY hits DESC, sample LIMIT 3
SELECT count(*) FROM matches WHERE motif = 'ACGTACGTACGTACGTACGT'
SELECT count(*), count(DISTINCT sample), min(chrom_start), avg(mismatches) FROM matches WHERE motif = 'ACGTTG' AND mismatches IN (0, 1)
SELECT motif, strand, mismatches, count(*) FROM matches WHERE motif IN ('ACGTTG', 'acgttg', 'GAWTC') AND mismatches BETWEEN 0 AND 1 GROUP BY ROLLUP (motif, strand, mismatches)
SELECT sample, count(*) FILTER (WHERE mismatches = 0) AS exact, sum(CASE WHEN strand = '+' THEN 1 ELSE 0 END) AS plus FROM matches WHERE motif = 'ACGTT' AND mismatches <= 1 GROUP BY sample
SELECT motif, count(*) FROM matches WHERE (motif = 'ACGTT' AND mismatches = 0) OR (motif = 'GGATCCA' AND mismatches <= 2) GROUP BY motif
SELECT DISTINCT sample FROM matches WHERE 'ACGT' = motif AND sample <> 'S1' AND chrom != 'chr2'
SELECT sequence, count(*) FROM matches WHERE motif = 'AC' || upper('gtn') AND sample LIKE 'S%' AND sample > 'S1' GROUP BY sequence
SELECT chrom, chrom_start / 500 * 500 AS bin, count(*) FROM matches WHERE motif = 'ACG' GROUP BY chrom, bin
SELECT count(*), count(DISTINCT locus) FROM matches WHERE motif = 'ACGT'

-- Listings
SELECT * FROM matches WHERE motif = 'ACGTT' AND strand = '-' AND chrom = 'chr1' AND chrom_start BETWEEN 100 AND 1400 + 50
SELECT locus, CAST(locus AS VARCHAR), locus::text FROM matches WHERE motif = 'ACGTT' ORDER BY locus, strand LIMIT 5 OFFSET 2
SELECT * FROM regions WHERE track IN ('gene', 'peak') AND (name = 'G1' OR name IS NULL) AND chrom_end - chrom_start > 10
SELECT name, attributes['biotype'] FROM regions WHERE name NOT IN ('G1', 'G2') AND (score > 2.5 OR attributes['biotype'] = 'rna')
SELECT sample, tags, tracks, contigs, bases, attributes FROM samples
SELECT s.sample, tag FROM samples s, UNNEST(s.tags) AS t(tag)
SELECT sample, cardinality(tracks) FROM samples WHERE NOT tagged(sample, 'old') AND CAST(attributes['age'] AS INTEGER) > 30

-- Zeros, and samples chosen by attribute
SELECT s.sample, coalesce(c.hits, 0) FROM samples s LEFT JOIN (SELECT sample, count(*) AS hits FROM matches WHERE motif = 'ACGTT' AND inside(locus, 'peak') GROUP BY sample) c ON c.sample = s.sample
SELECT s.sample, count(m.motif) FROM samples s LEFT JOIN matches m ON m.sample = s.sample AND m.motif = 'ACGTT' AND inside(m.locus, 'gene') WHERE tagged(s.sample, 'lung') GROUP BY s.sample
SELECT attributes['site'] AS site, count(*), round(1e6 * count(*) / sum(bases), 2) FROM samples JOIN matches USING (sample) WHERE motif = 'ACGT' GROUP BY site
SELECT sample, count(*) FROM matches WHERE motif = 'ACGT' AND sample IN (SELECT sample FROM samples WHERE attributes['site'] = 'Kraków') GROUP BY sample
SELECT sample FROM samples WHERE sample NOT IN (SELECT sample FROM matches WHERE motif = 'ACGTT' AND inside(locus, 'peak'))
SELECT sample FROM samples s WHERE NOT EXISTS (SELECT 1 FROM matches m WHERE m.sample = s.sample AND m.motif = 'ACGTT' AND inside(m.locus, 'peak'))
SELECT sample, (SELECT count(*) FROM matches m WHERE m.sample = s.sample AND motif = 'ACGTT' AND inside(locus, 'peak')) FROM samples s
SELECT sample FROM samples EXCEPT SELECT sample FROM regions WHERE track = 'peak'
SELECT sample FROM matches WHERE motif = 'ACGT' INTERSECT SELECT sample FROM regions WHERE track = 'peak'
SELECT 'hit' AS kind, sample, locus FROM matches WHERE motif = 'ACGTT' UNION SELECT track, sample, locus FROM regions WHERE track = 'peak'
WITH census AS (SELECT sample, count(*) AS hits FROM matches WHERE motif = 'ACG' GROUP BY sample) SELECT sample, hits, 100.0 * hits / sum(hits) OVER (), rank() OVER (ORDER BY hits DESC), avg(hits) OVER () FROM census WHERE hits >= (SELECT avg(hits) FROM census)
SELECT tagged(sample, 'lung') AS lung, avg(hits), stddev(hits) FROM (SELECT sample, count(*) AS hits FROM matches WHERE motif = 'ACG' GROUP BY sample) GROUP BY lung

-- Track tests wherever they may stand
SELECT sample, inside(locus, 'gene') AS genic, count(*) FROM matches WHERE motif = 'ACG' GROUP BY sample, inside(locus, 'gene')
SELECT CASE WHEN inside(locus, 'promoter') THEN 'promoter' WHEN overlapping(locus, 'gene', 'same') THEN 'gene' WHEN near(locus, 'peak', 20) THEN 'peak' WHEN near(locus, 'gene', 50, 'opposite') THEN 'close' ELSE 'far' END AS place, count(*) FROM matches WHERE motif = 'ACG' GROUP BY place
SELECT locus FROM matches WHERE motif = 'ACGN' AND (NOT near(locus, 'gene', 2 * 50) OR sequence LIKE '%T' OR tagged(sample, 'old'))
SELECT locus, n FROM (SELECT locus, count(*) AS n FROM matches WHERE motif = 'ACGT' GROUP BY locus ORDER BY locus LIMIT 30) WHERE inside(locus, 'gene')
SELECT t.track, count(*) FROM matches m, (VALUES ('gene'), ('promoter')) AS t(track) WHERE motif = 'ACGT' AND inside(m.locus, t.track) GROUP BY t.track
WITH hits AS (SELECT * FROM matches WHERE motif = 'ACGTT') SELECT a.sample, count(*) FROM hits a WHERE a.mismatches <= 1 AND NOT inside(a.locus, 'gene') GROUP BY a.sample

-- Locus joins
SELECT g.name, count(*), count(DISTINCT m.sample) FROM matches m JOIN regions g ON inside(m.locus, g.locus) WHERE m.motif = 'ACG' AND g.track = 'promoter' GROUP BY g.name
SELECT g.name, m.locus, m.chrom_start - g.chrom_start FROM regions g, matches m WHERE g.track = 'gene' AND m.motif = 'ACGT' AND m.sample = g.sample AND inside(m.locus, g.locus, 'same')
SELECT m.locus, m.strand, g.name FROM matches m LEFT JOIN regions g ON g.track = 'gene' AND inside(m.locus, g.locus) AND m.strand = g.strand WHERE m.motif = 'ACGT'
SELECT g.sample, g.name, count(m.motif) FROM regions g LEFT JOIN matches m ON m.motif = 'ACGT' AND overlapping(g.locus, m.locus) WHERE g.track = 'gene' GROUP BY g.sample, g.name
SELECT p.locus, g.locus FROM (SELECT * FROM regions WHERE track = 'peak') p FULL JOIN (SELECT * FROM regions WHERE track = 'gene') g ON overlapping(p.locus, g.locus)
SELECT p.sample, count(*), sum(overlap_length(p.locus, g.locus)) FROM regions p JOIN regions g ON overlapping(p.locus, g.locus) WHERE p.track = 'peak' AND g.track = 'gene' GROUP BY p.sample
SELECT p.sample, count(*) FROM regions p JOIN regions g ON near(p.locus, g.locus, 500) WHERE p.track = 'peak' AND g.track = 'gene' AND g.name = 'G2' GROUP BY p.sample
SELECT a.locus, b.locus, distance(a.locus, b.locus) FROM matches a JOIN matches b ON near(a.locus, b.locus, 100, 'opposite') AND a.chrom_start < b.chrom_start WHERE a.motif = 'ACGT' AND b.motif = 'GGCN'
SELECT m.locus FROM matches m WHERE motif = 'ACG' AND EXISTS (SELECT * FROM regions g WHERE g.track = 'gene' AND g.attributes['biotype'] = 'rna' AND inside(m.locus, g.locus))
SELECT g.locus FROM regions g WHERE g.track = 'gene' AND NOT EXISTS (SELECT 1 FROM matches m WHERE m.motif = 'ACGT' AND inside(m.locus, g.locus, 'opposite'))
SELECT m.locus, EXISTS (SELECT 1 FROM regions g WHERE g.type = 'exon' AND inside(m.locus, g.locus)), (SELECT count(*) FROM regions p WHERE near(m.locus, p.locus, 30)) FROM matches m WHERE m.motif = 'ACGT'
SELECT m.locus FROM matches m WHERE m.motif = 'ACGT' AND (m.strand = '+' OR EXISTS (SELECT 1 FROM regions g WHERE g.type = 'exon' AND inside(m.locus, g.locus)))
SELECT g.name, p.name, count(*) FROM matches m JOIN regions g ON inside(m.locus, g.locus) JOIN regions p ON near(g.locus, p.locus, 10) JOIN samples s ON s.sample = m.sample WHERE m.motif = 'ACG' AND g.track = 'gene' AND p.track = 'promoter' AND s.attributes['site'] = 'Oslo' GROUP BY 1, 2
SELECT count(*) FROM matches m JOIN regions g ON inside(m.locus, g.locus) OR near(m.locus, g.locus, 5) WHERE m.motif = 'ACGT' AND g.track = 'peak'
SELECT count(*) FROM matches m JOIN regions g ON inside(m.locus, g.locus) WHERE (m.motif = 'ACGT' AND g.track = 'gene') OR (m.motif = 'GGC' AND g.track = 'peak')
SELECT count(*) FROM matches a JOIN matches b ON a.motif = b.motif AND near(a.locus, b.locus, 50) WHERE a.motif = 'ACG'

-- Nearest, lengths and coverage
SELECT locus, nearest(locus, 'peak', 'same'), nearest_name(locus, 'peak', 'same'), distance(locus, 'peak', 'same') FROM regions WHERE track = 'gene'
SELECT nearest(locus, 'peak'), count(*), avg(distance(locus, 'peak')) FROM regions WHERE track = 'gene' GROUP BY 1
SELECT nearest_name(locus, 'gene'), distance(locus, 'gene'), count(*), covered_bases(locus) FROM regions WHERE track = 'peak' GROUP BY 1, 2
SELECT sample, locus FROM regions WHERE distance(locus, 'peak') >= 20 AND NOT 60 <= distance(locus, 'peak')
SELECT sample, locus FROM matches WHERE motif = 'ACGT' AND (distance(locus, 'gene', 'same') = 0 OR distance(locus, 'peak') > 30 OR distance(locus, 'promoter') IN (1, 2, 3))
SELECT sample, locus FROM regions WHERE NOT distance(locus, 'peak') > 5 AND distance(locus, 'gene') <> 0 AND distance(locus, 'promoter') < 90.5
SELECT locus, nearest(locus, 'gene'), nearest_name(locus, 'gene', 'same'), distance(locus, 'peak') FROM matches WHERE motif = 'ACGT'
SELECT m.locus, g.attributes['biotype'] FROM matches m JOIN regions g ON g.locus = nearest(m.locus, 'gene') WHERE m.motif = 'ACGT' AND g.track = 'gene'
SELECT sample, track, covered_bases(locus), sum(chrom_end - chrom_start), count(*) FROM regions GROUP BY sample, track
SELECT sample, covered_bases(locus), avg(chrom_end - chrom_start), max(score) FROM regions GROUP BY sample
SELECT covered_bases(locus) FROM regions WHERE track = 'gene' AND type = 'exon'
SELECT sample, string_agg(name, ',' ORDER BY name), bool_or(strand = '+') FROM regions WHERE track = 'gene' GROUP BY sample
SELECT locus, chrom_start - lag(chrom_start) OVER (PARTITION BY sample, chrom ORDER BY chrom_start) FROM matches WHERE motif = 'ACGT' AND strand = '+'

-- Guides
SELECT locus, strand FROM matches WHERE motif = 'ACGT' AND pam = 'NGG' AND mismatches <= 1
SELECT m.sample, count(*) FROM matches m WHERE m.motif = 'ACG' AND m.pam5 = 'TV' AND m.pam = 'N' GROUP BY m.sample
SELECT motif, count(*) FROM matches WHERE motif IN (SELECT motif FROM motifs) GROUP BY motif
SELECT name, mismatches, count(*) FROM motifs JOIN matches USING (motif) WHERE mismatches <= 1 AND pam = 'NG' GROUP BY name, mismatches
SELECT g.name, count(m.sample) FROM motifs g LEFT JOIN matches m ON m.motif = g.motif GROUP BY g.name
WITH sites(enzyme, site) AS (VALUES ('AluI', 'AGCT'), ('MspI', 'CCGG')) SELECT enzyme, sample, count(*) FROM sites, matches WHERE motif = site GROUP BY enzyme, sample
SELECT motif, count(*) FROM matches WHERE motif IN (SELECT sequence FROM matches WHERE motif = 'ACGNN' AND sample = 'S0') GROUP BY motif
SELECT g.name, r.name, count(*) FROM motifs g JOIN matches m ON m.motif = g.motif JOIN regions r ON inside(m.locus, r.locus) WHERE r.track = 'gene' GROUP BY 1, 2
SELECT s.attributes['site'], g.name, r.name, m.locus FROM samples s JOIN matches m ON m.sample = s.sample JOIN motifs g ON g.motif = m.motif JOIN regions r ON inside(m.locus, r.locus) AND r.chrom_end < s.bases / 3 WHERE r.track = 'gene'

-- The letters at a place
SELECT sample, locus, sequence_at(locus), CASE strand WHEN '-' THEN revcomp(sequence_at(locus, 3, 0)) ELSE sequence_at(locus, 0, 3) END FROM matches WHERE motif = 'ACG'
SELECT sample, locus, sequence_at(locus, 200, 200), sequence_at(nearest(locus, 'peak'), -1, 0) FROM regions
SELECT sequence_at(locus, 1, 1) AS context, count(*) FROM matches WHERE motif = 'CG' AND sequence_at(locus, 0, 2) LIKE '%T' AND chrom_start % 2 = 0 GROUP BY context
SELECT sample, median(length(replace(sequence_at(locus), 'G', ''))), corr(score, chrom_end) FROM regions WHERE track = 'promoter' GROUP BY sample
SELECT g.locus, m.locus FROM regions g LEFT JOIN matches m ON m.motif = 'ACGT' AND inside(m.locus, g.locus) AND sequence_at(g.locus) < sequence_at(m.locus, 2, 0) WHERE g.track = 'gene' AND g.sample = 'S1'
SELECT sample, (SELECT max(sequence_at(r.locus)) FROM regions r WHERE r.sample = s.sample) FROM samples s
