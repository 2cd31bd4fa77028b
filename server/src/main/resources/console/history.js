// The queries that one user ran in this browser, the newest first.
import { byId, html } from './dom.js';

const MOST_KEPT = 50;
const LONGEST_KEPT = 20_000;

export class History {
  #user;
  #userIsKnown = Promise.withResolvers();

  constructor(onPick) {
    this.onPick = onPick;
    byId('forget').onclick = () => this.#keep([]);
    addEventListener('storage', () => this.#show());
  }

  /** Nothing is shown or kept before this. Another user's queries are forgotten. */
  belongsTo(user) {
    if (user === this.#user) return;
    this.#user = user;
    this.#keep(this.#entries());
    this.#userIsKnown.resolve();
  }

  async add(sql) {
    if (!sql.trim() || sql.length > LONGEST_KEPT || /\bpassword\b/i.test(sql)) return;
    await this.#userIsKnown.promise;
    this.#keep([{ sql, at: Date.now() }, ...this.#entries().filter(entry => entry.sql !== sql)].slice(0, MOST_KEPT));
  }

  #entries() {
    const { user, entries } = JSON.parse(localStorage.getItem('history') ?? '{}');
    return user && user === this.#user ? entries : [];
  }

  #keep(entries) {
    localStorage.setItem('history', JSON.stringify({ user: this.#user, entries }));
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
