// The indices and their columns, for the sidebar and for completion.
import { query } from './api.js';
import { byId, html } from './dom.js';
import { quoted } from './words.js';

const FIELDS = `SELECT t.table_name, column_name, data_type
                FROM cutline.tables t LEFT JOIN cutline.indices USING (oid) LEFT JOIN cutline.columns ON table_oid = oid
                WHERE NOT is_alias AND is_key IS NOT TRUE
                ORDER BY shards DESC NULLS LAST, 1, number`;
const PATIENCE_MS = 10_000;

/** With more columns than this in all, the indices start folded. */
const MOST_UNFOLDED = 40;

export class Schema {
  /** From the name of each index to its columns. The indices with most shards come first. */
  columns = new Map();
  #known = '';
  #open = new Map();

  constructor(onPick) {
    this.onPick = onPick;
    byId('find').oninput = () => this.#show();
  }

  async refresh() {
    const { rows } = await query({ query: FIELDS, cache: false }, AbortSignal.timeout(PATIENCE_MS));
    if (JSON.stringify(rows) === this.#known) return;
    this.#known = JSON.stringify(rows);
    this.columns.clear();
    Map.groupBy(rows, ([index]) => index).forEach((fields, index) => {
      this.columns.set(index, fields.filter(([, name]) => name !== null).map(([, name, type]) => ({ name, type: shorter(type) })));
      if (!this.#open.has(index)) this.#open.set(index, rows.length <= MOST_UNFOLDED);
    });
    this.#show();
  }

  #show() {
    const sought = byId('find').value.toLowerCase();
    const matches = name => name.toLowerCase().includes(sought);
    byId('indices').replaceChildren(...[...this.columns.keys()].sort().flatMap(index => {
      const columns = this.columns.get(index).filter(({ name }) => matches(index) || matches(name));
      return matches(index) || columns.length > 0 ? [this.#entry(index, columns, !matches(index))] : [];
    }));
  }

  #entry(index, columns, mustOpen) {
    const buttons = columns.map(({ name, type }) => {
      const button = html('button', { title: name }, html('span', {}, name), html('small', {}, type));
      button.onclick = () => this.onPick(quoted(name));
      return button;
    });
    const summary = html('summary', { title: index }, index);
    const entry = html('details', {}, summary, buttons);
    entry.open = mustOpen || this.#open.get(index);
    summary.onclick = () => this.#open.set(index, !entry.open);
    return entry;
  }
}

const shorter = type => type.replace(/ (precision|without time zone)/, '').replace(' with time zone', 'tz');
