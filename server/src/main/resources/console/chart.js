// An answer drawn by uPlot. The first column runs along the bottom: lines if it is a time or a number, and otherwise bars.
// The other columns that are no numbers name a group, and each group is a series. Rows that are not drawn are named.
import { counted, html } from './dom.js';
import { isNumeric } from './table.js';

const MOST_LABELS = 50;
const MOST_ROWS_NAMED = 5;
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
  const along = html('span', {});
  const remarks = html('span', { class: 'remarks' });
  const omitted = html('p', { class: 'omitted' });
  const picture = html('div', { class: 'picture' });
  const redraw = () => {
    const groups = group.value === '' ? texts : others.filter(column => column.i === Number(group.value));
    const values = numbers.filter(column => (value.value === EVERY_NUMBER ? !groups.includes(column) : column.i === Number(value.value)));
    const spare = others.filter(column => !groups.includes(column) && column.i < values[0]?.i);
    const axis = bottomAxis(columnsAlong({ ...columns[0], i: 0 }, spare, groups, rows), rows);
    const { series, omissions } = toSeries(rows, axis, groups, values);
    along.textContent = ` by ${axis.name}, a series for each `;
    remarks.textContent = axis.isTime ? 'Times are as in the table.' : '';
    omitted.textContent = omissions.length > 0 ? `Not drawn: ${omissions.join('; ')}.` : '';
    draw(picture, axis, series);
  };
  value.onchange = group.onchange = redraw;
  redraw();
  return html('figure', {}, html('figcaption', {}, value, along, group, remarks), omitted, picture);
}

/** The first column, and as many of the spare ones as give each row a point of its own, such as the month after a year. */
function columnsAlong(first, spare, groups, rows) {
  const tellRowsApart = chosen => new Set(rows.map(row => JSON.stringify([...chosen, ...groups].map(({ i }) => row[i])))).size === rows.length;
  return [first, ...spare].map((_, last, all) => all.slice(0, last + 1)).find(tellRowsApart) ?? [first];
}

/** `place` gives a row's position along the axis, which is among `xs` if the row can be drawn. If not, `whyNot` is the reason. */
function bottomAxis(columns, rows) {
  const name = columns.map(column => column.name).join(', ');
  const [{ type }] = columns;
  const isTime = /^(date|timestamp)/.test(type);
  if (columns.length === 1 && (isTime || isNumeric(columns[0]))) {
    // Without an offset, a browser would read it in its own zone.
    const offset = type === 'timestamp without time zone' ? 'Z' : '';
    const place = row => (isTime ? Date.parse(row[0] + offset) / 1000 : parseFloat(row[0]));
    const xs = [...new Set(rows.map(place))].filter(Number.isFinite).sort((a, b) => a - b);
    return { name, isTime, xs, place, offsetAt: offsetsOf(rows, place), whyNot: `with no ${name} to draw` };
  }
  const labelOf = row => columns.map(({ i }) => label(row[i])).join(', ');
  const labels = [...new Set(rows.map(labelOf))].slice(0, MOST_LABELS);
  return { name, labels, xs: labels.map((_, i) => i), place: row => labels.indexOf(labelOf(row)), whyNot: `beyond the first ${MOST_LABELS} labels` };
}

/** Gives the seconds east of UTC at a time, by the last row up to then. The session's zone may be one that the browser does not know. */
function offsetsOf(rows, place) {
  const known = rows.map(row => ({ at: place(row), offset: /T.*([-+])(\d\d):(\d\d)$/.exec(row[0]) }))
    .filter(({ at }) => Number.isFinite(at))
    .map(({ at, offset }) => ({ at, seconds: offset ? Number(`${offset[1]}60`) * (60 * offset[2] + Number(offset[3])) : 0 }))
    .sort((a, b) => a.at - b.at);
  return time => (known.findLast(({ at }) => at <= time) ?? known[0])?.seconds ?? 0;
}

/** The largest series, each with a value or null for every position, and words for every row that is not drawn. */
function toSeries(rows, axis, groups, values) {
  const positions = new Map(axis.xs.map((x, i) => [x, i]));
  const points = rows.flatMap((row, i) => values.map(column => {
    const parts = groups.map(group => label(row[group.i]));
    const name = (values.length > 1 || groups.length === 0 ? [...parts, column.name] : parts).join(', ');
    return { number: i + 1, name, column, at: positions.get(axis.place(row)), y: parseFloat(row[column.i]) };
  }));
  const size = ofSeries => ofSeries.reduce((sum, { y }) => sum + (Number.isFinite(y) ? Math.abs(y) : 0), 0);
  const largest = new Map([...Map.groupBy(points.filter(({ at }) => at !== undefined), ({ name }) => name)]
    .map(([name, ofSeries]) => ({ name, ofSeries, size: size(ofSeries) }))
    .sort((a, b) => b.size - a.size)
    .slice(0, COLOURS.length)
    .map(({ name, ofSeries }) => [name, Map.groupBy(ofSeries, ({ at }) => at)]));
  const whyNot = ({ name, column, at, y }) => {
    if (at === undefined) return axis.whyNot;
    if (!largest.has(name)) return `outside the ${COLOURS.length} largest series`;
    // Any one of them would pass for the whole.
    if (largest.get(name).get(at).length > 1) return 'sharing a point (add a GROUP BY)';
    return Number.isFinite(y) ? null : `with no ${column.name} to draw`;
  };
  const drawn = point => (point && whyNot(point) === null ? point.y : null);
  return {
    series: [...largest].map(([name, byPosition]) => ({ name, ys: axis.xs.map((_, i) => drawn(byPosition.get(i)?.[0])) })),
    omissions: [...Map.groupBy(points, whyNot)].filter(([why]) => why !== null).map(([why, left]) => `${rowsNamed(left)}, ${why}`),
  };
}

function rowsNamed(points) {
  const numbers = [...new Set(points.map(({ number }) => number))];
  const more = numbers.length > MOST_ROWS_NAMED ? ` and ${counted(numbers.length - MOST_ROWS_NAMED, 'other')}` : '';
  return `${numbers.length > 1 ? 'rows' : 'row'} ${numbers.slice(0, MOST_ROWS_NAMED).join(', ')}${more}`;
}

function draw(picture, axis, series) {
  const ink = { stroke: getComputedStyle(document.body).color, grid: { stroke: '#8883', width: 1 }, ticks: { show: false } };
  const options = {
    width: 100,
    height: 100,
    tzDate: seconds => uPlot.tzDate(new Date((seconds + axis.offsetAt(seconds)) * 1000), 'Etc/UTC'),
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
