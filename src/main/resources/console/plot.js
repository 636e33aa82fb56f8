// A value for each sample, as a dot in the row of each of the sample's tags.

import { html, svg } from "./dom.js";

const WIDTH = 720;
const LEFT = 220;
const RIGHT = 30;
const ROW = 36;
const MOST_TAGS = 12;
const LINE = 15;
/** A label is broken into such lines, and never cut: tags may differ only at their ends. */
const LABEL_LINE = /.{1,16}/gsu;
const GOLDEN_RATIO = 0.618034;

/** Quotes a tag that could be taken for the row of all samples, or for another tag. */
const labelOf = (tag) => (tag !== "all" && /^[\p{L}\d_.-]+$/u.test(tag) ? tag : `"${tag}"`);

/** Gives {label, points, samples} for each tag that a point has, the commonest first. */
function groups(points, tagsOf) {
  const pointOf = new Map(points.map((point) => [point.sample, point]));
  const pairs = [...tagsOf].flatMap(([sample, tags]) => tags.map((tag) => ({ sample, tag })));
  return [...Map.groupBy(pairs, (pair) => pair.tag)]
    .map(([tag, holders]) => ({
      label: labelOf(tag),
      points: holders.flatMap(({ sample }) => pointOf.get(sample) ?? []),
      samples: holders.length,
    }))
    .filter((group) => group.points.length > 0)
    .sort((a, b) => b.points.length - a.points.length || a.label.localeCompare(b.label));
}

function ticks(values) {
  const low = values.reduce((a, b) => Math.min(a, b), 0);
  const high = values.reduce((a, b) => Math.max(a, b), 0) || (low < 0 ? 0 : 1);
  const rough = (high - low) / 6;
  const power = 10 ** Math.floor(Math.log10(rough));
  const round = [1, 2, 5, 10].map((n) => n * power).find((n) => n >= rough);
  const step = values.every(Number.isInteger) ? Math.max(1, round) : round;
  const first = Math.floor(low / step);
  return Array.from({ length: Math.ceil(high / step) - first + 1 }, (_, i) => (first + i) * step);
}

function tickText(mark, step) {
  const notation = step < 1e-4 && mark !== 0 ? "scientific" : "compact";
  return mark.toLocaleString("en", { notation, maximumSignificantDigits: 3 });
}

function median(points) {
  const sorted = points.map((point) => point.value).sort((a, b) => a - b);
  return (sorted[(sorted.length - 1) >> 1] + sorted[sorted.length >> 1]) / 2;
}

/** GROUP BY leaves out the samples with no hits, so the median of the rest would mislead. */
const isPartial = ({ points, samples }) => points.length < samples;

const heightOf = ({ label }) => ROW + (label.match(LABEL_LINE).length - 1) * LINE;

function row(members, y, x) {
  const { label, points, samples } = members;
  const count = isPartial(members) ? `${points.length} of ${samples}` : samples;
  const lines = label
    .match(LABEL_LINE)
    .map((line, i, { length }) =>
      svg(
        "tspan",
        { x: LEFT - 14, y: y + (i - (length - 1) / 2) * LINE },
        i === length - 1 ? `${line} (${count})` : line,
      ),
    );
  const group = svg("g", {}, svg("text", { "text-anchor": "end" }, ...lines));
  points.forEach(({ sample, value, text }, i) => {
    const spread = (((0.5 + i * GOLDEN_RATIO) % 1) - 0.5) * ROW * 0.6;
    group.append(
      svg(
        "circle",
        { cx: x(value), cy: y + spread, r: 3.5 },
        svg("title", {}, `${sample}: ${text}`),
      ),
    );
  });
  if (isPartial(members)) {
    return group;
  }
  const middle = x(median(points));
  group.append(
    svg("line", { class: "median", x1: middle, x2: middle, y1: y - ROW * 0.4, y2: y + ROW * 0.4 }),
  );
  return group;
}

/** Points are {sample, value, text}; tagsOf maps each sample that might have had one to its tags. */
export function plot(measure, points, tagsOf) {
  const tagged = groups(points, tagsOf);
  const rows = [{ label: "all", points, samples: tagsOf.size }, ...tagged.slice(0, MOST_TAGS)];
  const marks = ticks(points.map((point) => point.value));
  const x = (value) =>
    LEFT + ((WIDTH - LEFT - RIGHT) * (value - marks[0])) / (marks.at(-1) - marks[0]);
  let bottom = 0;
  const drawn = rows.map((members) => {
    bottom += heightOf(members);
    return row(members, bottom - heightOf(members) / 2, x);
  });
  const axis = marks.flatMap((mark) => [
    svg("line", { class: "grid", x1: x(mark), x2: x(mark), y1: 0, y2: bottom }),
    svg(
      "text",
      { x: x(mark), y: bottom + 14, "text-anchor": "middle" },
      tickText(mark, marks[1] - marks[0]),
    ),
  ]);
  const which = tagged.length > MOST_TAGS ? `the ${MOST_TAGS} commonest tags` : "tag";
  const gaps = rows.some(isPartial)
    ? " A row has none if the answer lacks some of its samples, such as those with no hits."
    : "";
  const caption = `${measure} per sample, by ${which}. A dot is a sample of the answer, and a bar is the median.${gaps}`;
  return html(
    "figure",
    {},
    svg(
      "svg",
      { viewBox: `0 0 ${WIDTH} ${bottom + 28}`, role: "img", "aria-label": caption },
      ...axis,
      ...drawn,
    ),
    html("figcaption", {}, caption),
  );
}
