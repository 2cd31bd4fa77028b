// The queries that were run in this browser, the newest first.
import { byId, html } from './dom.js';

const MOST_KEPT = 50;
const LONGEST_KEPT = 20_000;

export class History {
  constructor(onPick) {
    this.onPick = onPick;
    byId('forget').onclick = () => this.#keep([]);
    addEventListener('storage', () => this.#show());
    this.#show();
  }

  add(sql) {
    if (!sql.trim() || sql.length > LONGEST_KEPT) return;
    this.#keep([{ sql, at: Date.now() }, ...this.#entries().filter(entry => entry.sql !== sql)].slice(0, MOST_KEPT));
  }

  #entries() {
    return JSON.parse(localStorage.getItem('history') ?? '[]');
  }

  #keep(entries) {
    localStorage.setItem('history', JSON.stringify(entries));
    this.#show();
  }

  #show() {
    byId('history').replaceChildren(...this.#entries().map(({ sql, at }) => {
      const button = html('button', { title: `${new Date(at).toLocaleString()}\n${sql}` }, sql.replace(/^\s*--.*\n/gm, ''));
      button.onclick = () => this.onPick(sql);
      return html('li', {}, button);
    }));
  }
}
