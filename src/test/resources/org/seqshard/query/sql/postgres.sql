-- seqshard's tables and functions for PostgreSQL, written from their definitions in the manual.
\set ON_ERROR_STOP on
CREATE TYPE place AS (sample text, chrom text, first bigint, last bigint);
CREATE TABLE samples (sample text, contigs bigint, bases bigint);
CREATE TABLE regions (sample text, chrom text, chrom_start bigint, chrom_end bigint, strand text,
  track text, name text, score float8, locus place);
CREATE TABLE matches (sample text, chrom text, chrom_start bigint, chrom_end bigint, strand text,
  motif text, mismatches bigint, locus place);

CREATE FUNCTION inside(a place, b place) RETURNS boolean STRICT
  RETURN a.sample = b.sample AND a.chrom = b.chrom AND b.first <= a.first AND a.last <= b.last;
CREATE FUNCTION overlapping(a place, b place) RETURNS boolean STRICT
  RETURN a.sample = b.sample AND a.chrom = b.chrom AND a.first < b.last AND b.first < a.last;
CREATE FUNCTION near(a place, b place, d bigint) RETURNS boolean STRICT
  RETURN a.sample = b.sample AND a.chrom = b.chrom
    AND greatest(0, a.first - b.last, b.first - a.last) <= d;
CREATE FUNCTION never(a place, b place, d bigint DEFAULT 0) RETURNS boolean STRICT RETURN false;
CREATE FUNCTION inside(a place, t text) RETURNS boolean STRICT
  RETURN (SELECT bool_or(inside(a, locus)) FROM regions WHERE sample = a.sample AND track = t);

CREATE FUNCTION middle(all_of float8[]) RETURNS float8
  RETURN (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY x) FROM unnest(all_of) x);
CREATE AGGREGATE median(float8) (sfunc = array_append, stype = float8[], finalfunc = middle);
