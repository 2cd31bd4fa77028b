// What SET has chosen, which is sent with each later query and shown in the header. The node keeps no session between two
// requests, so it refuses a SET, and says which fields of a request do the same.
import { byId, html } from './dom.js';

export class Settings {
  /** Those that have a field of their own in a request. */
  #own = {};
  /** Those that go inside its `settings`. */
  #others = {};
  #onChange;

  constructor(onChange) {
    this.#onChange = onChange;
  }

  /** To add to a request. */
  get fields() {
    return Object.keys(this.#others).length > 0 ? { ...this.#own, settings: this.#others } : this.#own;
  }

  /** Takes fields of a request, of which null stands for the default. */
  keep({ settings, ...own }) {
    this.#own = withoutNulls({ ...this.#own, ...own });
    this.#others = settings === null ? {} : withoutNulls({ ...this.#others, ...settings });
    byId('settings').replaceChildren(
      ...Object.entries(this.#own).map(([name, value]) => this.#button(name, value, { [name]: null })),
      ...Object.entries(this.#others).map(([name, value]) => this.#button(name, value, { settings: { [name]: null } })));
    this.#onChange();
  }

  #button(name, value, reset) {
    const button = html('button', { title: `Every query here has this setting. Click to reset ${name}` }, `${name} = ${value} ×`);
    button.onclick = () => this.keep(reset);
    return button;
  }
}

const withoutNulls = object => Object.fromEntries(Object.entries(object).filter(([, value]) => value !== null));
