// The SQL of a census, which is {motif, mismatches, track, tags, zeros}.

const LITERAL = /'(?:[^']|'')*'/g;

const literal = (text) => `'${text.replaceAll("'", "''")}'`;
const literals = (texts) => texts.map(literal).join(", ");

/** A sample that lacks the track has no count, which is not a count of 0. */
function whereAsked({ track, tags }) {
  const asked = [
    tags.length > 0 && `tagged(s.sample, ${literals(tags)})`,
    track &&
      `s.sample IN (SELECT sample FROM samples, UNNEST(tracks) AS t(track) WHERE track = ${literal(track)})`,
  ].filter(Boolean);
  return asked.length > 0 ? `WHERE ${asked.join("\n  AND ")}\n` : "";
}

export function censusSql(census) {
  const { motif, mismatches, track, tags, zeros } = census;
  const conditions = [
    `motif = ${literal(motif)} AND mismatches <= ${mismatches}`,
    track && `inside(locus, ${literal(track)})`,
    tags.length > 0 && `tagged(sample, ${literals(tags)})`,
  ];
  const counts = `SELECT sample, count(*) AS hits
FROM matches
WHERE ${conditions.filter(Boolean).join("\n  AND ")}
GROUP BY sample`;
  if (!zeros) {
    return `${counts} ORDER BY sample`;
  }
  return `WITH counts AS (
  ${counts.replaceAll("\n", "\n  ")})
SELECT s.sample, coalesce(c.hits, 0) AS hits
FROM samples s LEFT JOIN counts c ON c.sample = s.sample
${whereAsked(census)}ORDER BY s.sample`;
}

/** The census that writes this SQL, if there is one. */
function censusOf(sql) {
  const textsAfter = (opening) => {
    const list = sql.match(new RegExp(`${opening}((?:${LITERAL.source}(?:, )?)+)`))?.[1];
    return (list?.match(LITERAL) ?? []).map((text) => text.slice(1, -1).replaceAll("''", "'"));
  };
  const census = {
    motif: textsAfter("motif = ")[0] ?? "",
    mismatches: sql.match(/mismatches <= (\d+)/)?.[1],
    track: textsAfter("inside\\(locus, ")[0],
    tags: textsAfter("tagged\\(sample, "),
    zeros: sql.trimStart().startsWith("WITH"),
  };
  const words = (text) => text.trim().replace(/\s+/g, " ");
  return words(censusSql(census)) === words(sql) ? census : undefined;
}

/**
 * A query for the samples that `sql` asks about, with their tags: all of them, unless it is a
 * census. It depends on the text alone, so the form, the editor and a link give one plot.
 */
export function askedSamplesSql(sql) {
  const census = censusOf(sql);
  return `SELECT sample, tags FROM samples s ${census ? whereAsked(census) : ""}`;
}
