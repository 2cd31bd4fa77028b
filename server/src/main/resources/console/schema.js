// The indices and their columns, for the sidebar and for completion.
import { get } from './api.js';
import { byId, html } from './dom.js';
import { quoted } from './words.js';

export class Schema {
  /** From the name of each index to its columns. */
  columns = new Map();

  constructor(onPick) {
    this.onPick = onPick;
  }

  /** Asks only for the mappings of indices that are new. */
  async follow(names) {
    if (names.length === this.columns.size && names.every(name => this.columns.has(name))) return;
    [...this.columns.keys()].filter(name => !names.includes(name)).forEach(name => this.columns.delete(name));
    for (const name of names.filter(name => !this.columns.has(name))) {
      const description = await get(`/${encodeURIComponent(name)}/_mapping`);
      this.columns.set(name, columnsOf(description[name].mappings, ''));
    }
    byId('indices').replaceChildren(...names.map(name => this.#entry(name)));
  }

  #entry(index) {
    const buttons = this.columns.get(index).map(({ name, type }) => {
      const button = html('button', {}, name, html('small', {}, type));
      button.addEventListener('click', () => this.onPick(quoted(name)));
      return button;
    });
    return html('details', {}, html('summary', {}, index), buttons);
  }
}

const columnsOf = ({ properties = {} }, prefix) =>
  Object.entries(properties).flatMap(([name, field]) =>
    field.properties ? columnsOf(field, `${prefix}${name}.`) : [{ name: prefix + name, type: field.type }]);
