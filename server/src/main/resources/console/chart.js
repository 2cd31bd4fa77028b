// One numeric column against the first column: a line if that is a time, and otherwise bars.
import { html, svg } from './dom.js';
import { isNumeric } from './table.js';

const MOST_BARS = 50;
const MOST_POINTS = 5000;
const [WIDTH, HEIGHT, MARGIN] = [860, 320, 56];
const short = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 4 }).format;

export function chart({ columns, rows }) {
  const choices = columns.flatMap((column, i) => (i > 0 && isNumeric(column) ? [html('option', { value: i }, column.name)] : []));
  if (choices.length === 0) return html('p', { class: 'note' }, 'A chart needs a column of labels or times, and then one of numbers.');
  const select = html('select', { 'aria-label': 'The column to draw' }, choices);
  select.selectedIndex = choices.length - 1;
  const [draw, most] = /^(date|timestamp)/.test(columns[0].type) ? [line, MOST_POINTS] : [bars, MOST_BARS];
  const picture = html('div', {});
  select.onchange = () => {
    const points = rows.slice(0, most).map(row => ({ label: String(row[0]), text: row[select.value], y: parseFloat(row[select.value]) }));
    picture.replaceChildren(draw(points.filter(point => Number.isFinite(point.y))));
  };
  select.onchange();
  const cutShort = rows.length > most ? `, for the first ${most} rows` : '';
  return html('figure', {}, html('figcaption', {}, select, ` by ${columns[0].name}${cutShort}`), picture);
}

/** Maps the range of some values onto a range of pixels. */
function scale(values, from, to) {
  const [low, high] = [Math.min(...values), Math.max(...values)];
  return { low, high, at: value => from + ((value - low) / (high - low || 1)) * (to - from) };
}

const text = (x, y, anchor, words) => svg('text', { x, y, 'text-anchor': anchor }, words);

function bars(points) {
  const [labelWidth, valueWidth, step, longestLabel] = [200, 110, 26, 26];
  const x = scale([0, ...points.map(point => point.y)], labelWidth, WIDTH - valueWidth).at;
  return svg('svg', { viewBox: `0 0 ${WIDTH} ${points.length * step}` }, points.map((point, i) =>
    svg('g', { transform: `translate(0 ${i * step})` },
      svg('title', {}, `${point.label}: ${point.text}`),
      text(labelWidth - 8, 15, 'end', point.label.length > longestLabel ? `${point.label.slice(0, longestLabel)}…` : point.label),
      svg('rect', { x: x(Math.min(0, point.y)), width: Math.abs(x(point.y) - x(0)), height: step - 6, rx: 2 }),
      text(x(Math.max(0, point.y)) + 6, 15, 'start', short(point.y)))));
}

function line(unsorted) {
  const points = unsorted.map(point => ({ ...point, x: Date.parse(point.label) }))
    .filter(point => Number.isFinite(point.x))
    .sort((a, b) => a.x - b.x);
  const x = scale(points.map(point => point.x), MARGIN, WIDTH - 8).at;
  const y = scale([0, ...points.map(point => point.y)], HEIGHT - 24, 10);
  const levels = [0, 0.25, 0.5, 0.75, 1].map(part => y.low + part * (y.high - y.low));
  return svg('svg', { viewBox: `0 0 ${WIDTH} ${HEIGHT}` },
    levels.map(level => svg('line', { x1: MARGIN, x2: WIDTH, y1: y.at(level), y2: y.at(level) })),
    levels.map(level => text(MARGIN - 6, y.at(level) + 4, 'end', short(level))),
    text(MARGIN, HEIGHT - 4, 'start', points[0]?.label),
    text(WIDTH, HEIGHT - 4, 'end', points.at(-1)?.label),
    svg('polyline', { points: points.map(point => `${x(point.x)},${y.at(point.y)}`).join(' ') }),
    points.map(point => svg('circle', { cx: x(point.x), cy: y.at(point.y), r: 2.5 }, svg('title', {}, `${point.label}: ${point.text}`))));
}
