// An answer as a table, and as CSV.
import { counted, html } from './dom.js';

const MOST_ROWS_SHOWN = 1000;

export const isNumeric = column => /^(smallint|integer|bigint|numeric|real|double precision)$/.test(column.type);

export function table({ columns, rows }) {
  const align = columns.map(column => (isNumeric(column) ? 'number' : 'text'));
  const head = columns.map(({ name, type }, i) => html('th', { class: align[i] }, name, html('small', {}, type)));
  const cell = (value, i) => html('td', { class: align[i] }, value === null ? html('em', {}, 'null') : String(value));
  const body = rows.slice(0, MOST_ROWS_SHOWN).map(row => html('tr', {}, row.map(cell)));
  return html('table', {},
    rows.length > body.length && html('caption', {}, `The first ${counted(body.length, 'row')}. The CSV has them all.`),
    html('thead', {}, html('tr', {}, head)),
    html('tbody', {}, body));
}

export function downloadCsv({ columns, rows }) {
  const lines = [columns.map(column => column.name), ...rows].map(row => `${row.map(csvField).join(',')}\r\n`);
  const href = URL.createObjectURL(new Blob(lines, { type: 'text/csv' }));
  html('a', { href, download: 'cutline.csv' }).click();
  URL.revokeObjectURL(href);
}

/** As in PostgreSQL's CSV, NULL is nothing and the empty string is two quotes. */
function csvField(value) {
  if (value === null) return '';
  const text = looksLikeAFormula(value) ? `'${value}` : value;
  return /^$|[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

const looksLikeAFormula = value => /^\s*[=+@-]/.test(value) && Number.isNaN(Number(value));
