// An answer drawn by uPlot. The first column runs along the bottom: lines if it is a time or a number, and otherwise bars.
// The other columns that are no numbers name a group, and each group is a series.
import { counted, html } from './dom.js';
import { isNumeric } from './table.js';

const MOST_LABELS = 50;
const LONGEST_LABEL = 18;
const COLOURS = ['#3b7ddd', '#e8830c', '#2e9e5b', '#d9453f', '#9a5fd0', '#17a2b8', '#d55fa5', '#8c8c1e', '#96604a', '#7a8699'];
const EVERY_NUMBER = 'all';
const short = new Intl.NumberFormat('en', { notation: 'compact', maximumSignificantDigits: 4 }).format;
const label = value => String(value ?? 'null');

let current;

export function chart({ columns, rows }) {
  const others = columns.map((column, i) => ({ ...column, i })).slice(1);
  const numbers = others.filter(isNumeric);
  if (numbers.length === 0 || rows.length === 0) {
    return html('p', { class: 'note' }, 'A chart needs rows, with a column of labels or times and then one of numbers.');
  }
  const option = ({ name, i }) => html('option', { value: i }, name);
  const texts = others.filter(column => !isNumeric(column));
  const value = html('select', { 'aria-label': 'The column to draw' }, numbers.map(option),
    numbers.length > 1 && option({ name: 'every number', i: EVERY_NUMBER }));
  value.selectedIndex = numbers.length - 1;
  const group = html('select', { 'aria-label': 'The columns that name a series' },
    option({ name: texts.map(column => column.name).join(', ') || 'nothing', i: '' }), others.length > 1 ? others.map(option) : []);
  const remarks = html('span', { class: 'remarks' });
  const picture = html('div', { class: 'picture' });
  const redraw = () => {
    const groups = group.value === '' ? texts : others.filter(column => column.i === Number(group.value));
    const values = numbers.filter(column => (value.value === EVERY_NUMBER ? !groups.includes(column) : column.i === Number(value.value)));
    const axis = bottomAxis(columns[0], rows);
    const { series, notes } = toSeries(rows, axis, groups, values);
    remarks.textContent = [axis.note, ...notes].filter(Boolean).join(' ');
    draw(picture, axis, series);
  };
  value.onchange = group.onchange = redraw;
  redraw();
  return html('figure', {}, html('figcaption', {}, value, ` by ${columns[0].name}, a series for each `, group, remarks), picture);
}

/** `place` gives a row's position along the axis, or NaN. */
function bottomAxis(column, rows) {
  const isTime = /^(date|timestamp)/.test(column.type);
  if (isTime || isNumeric(column)) {
    // Without an offset, a browser would read it in its own zone.
    const offset = column.type === 'timestamp without time zone' ? 'Z' : '';
    const place = row => (isTime ? Date.parse(row[0] + offset) / 1000 : parseFloat(row[0]));
    const xs = [...new Set(rows.map(place))].filter(Number.isFinite).sort((a, b) => a - b);
    return { name: column.name, isTime, xs, place, note: isTime && 'Times are in UTC.' };
  }
  const all = [...new Set(rows.map(row => label(row[0])))];
  const labels = all.slice(0, MOST_LABELS);
  const note = all.length > labels.length && `The first ${MOST_LABELS} of ${counted(all.length, 'label')}.`;
  return { name: column.name, labels, xs: labels.map((_, i) => i), place: row => labels.indexOf(label(row[0])), note };
}

/** The largest series, each with a value or null for every position, and what was left out. */
function toSeries(rows, axis, groups, values) {
  const positions = new Map(axis.xs.map((x, i) => [x, i]));
  const byName = new Map();
  let repeats = 0;
  for (const row of rows.filter(row => positions.has(axis.place(row)))) {
    for (const column of values) {
      const parts = groups.map(({ i }) => label(row[i]));
      const name = (values.length > 1 || groups.length === 0 ? [...parts, column.name] : parts).join(', ');
      if (!byName.has(name)) byName.set(name, { name, points: new Map(), size: 0 });
      const [series, at, y] = [byName.get(name), positions.get(axis.place(row)), parseFloat(row[column.i])];
      if (series.points.has(at)) repeats++;
      else if (Number.isFinite(y)) series.size += Math.abs(series.points.set(at, y).get(at));
    }
  }
  const largest = [...byName.values()].sort((a, b) => b.size - a.size).slice(0, COLOURS.length);
  return {
    series: largest.map(({ name, points }) => ({ name, ys: axis.xs.map((_, i) => points.get(i) ?? null) })),
    notes: [
      byName.size > largest.length && `The ${largest.length} largest of ${byName.size.toLocaleString('en')} series.`,
      repeats > 0 && `Left out: ${counted(repeats, 'value')} at a point that already had one. Add a GROUP BY.`,
    ],
  };
}

function draw(picture, axis, series) {
  const ink = { stroke: getComputedStyle(document.body).color, grid: { stroke: '#8883', width: 1 }, ticks: { show: false } };
  const options = {
    width: 100,
    height: 100,
    tzDate: seconds => uPlot.tzDate(new Date(seconds * 1000), 'Etc/UTC'),
    cursor: axis.labels ? { drag: { x: false }, points: { show: false }, y: false } : { y: false },
    scales: {
      x: axis.labels ? { time: false, range: [-0.5, axis.xs.length - 0.5] } : { time: axis.isTime },
      y: { range: (_, low, high) => uPlot.rangeNum(Math.min(0, low), Math.max(0, high), 0.1, true) },
    },
    axes: [{ ...ink, ...(axis.labels && labelAxis(axis)) }, { ...ink, size: 56, values: (_, levels) => levels.map(level => short(level)) }],
    series: [
      { label: axis.name, ...(axis.labels && { value: (_, x) => axis.labels[x] ?? '--' }) },
      ...series.map(({ name }, i) => ({
        label: name,
        stroke: COLOURS[i],
        ...(axis.labels ? bars(axis, i, series.length) : { width: 2, spanGaps: true }),
      })),
    ],
  };
  current?.plot.destroy();
  current?.watcher.disconnect();
  const plot = new uPlot(options, [axis.xs, ...series.map(({ ys }) => ys)], picture);
  const legend = picture.querySelector('.u-legend');
  const watcher = new ResizeObserver(() => plot.setSize({ width: picture.clientWidth, height: Math.max(120, picture.clientHeight - legend.offsetHeight) }));
  [picture, legend].forEach(element => watcher.observe(element));
  current = { plot, watcher };
}

function labelAxis({ labels, xs }) {
  const shown = labels.map(text => (text.length > LONGEST_LABEL ? `${text.slice(0, LONGEST_LABEL)}…` : text));
  const longest = Math.max(...shown.map(text => text.length));
  const upright = longest * labels.length > 70;
  return { grid: { show: false }, splits: () => xs, values: () => shown, rotate: upright ? -60 : 0, size: upright ? 20 + 6 * longest : 30 };
}

/** A label's bars stand side by side. */
function bars({ xs }, position, count) {
  const width = 0.8 / count;
  const disp = { x0: { unit: 1, values: () => xs.map(x => x - 0.4 + position * width) }, size: { unit: 1, values: () => [width] } };
  return { fill: COLOURS[position], width: 0, points: { show: false }, paths: uPlot.paths.bars({ disp }) };
}
