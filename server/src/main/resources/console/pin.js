// The button that makes every query read the cut of an earlier answer, or a named one.
import { query } from './api.js';
import { byId } from './dom.js';

export class Pin {
  /** A cut is kept for 30 s after it was last read. */
  static RENEW_EVERY_MS = 10_000;
  static #OFFERED_FOR_MS = 25_000;

  #button = byId('pin');
  #onChange;
  #offered = null;
  #endOfOffer;
  #pinned = null;
  #expired = false;

  /** `onChange` is called when queries have been set to read another cut, or the newest. */
  constructor(onChange) {
    this.#onChange = onChange;
    this.#button.onclick = () => (this.#pinned ? this.release() : this.hold());
  }

  /** Pins a cut, and gives it. */
  hold(cut = this.#pinned ?? this.#offered) {
    this.#pinned = cut;
    this.#expired = false;
    this.#show();
    this.renew();
    this.#onChange();
    return cut;
  }

  release() {
    this.hold(null);
  }

  /** Undefined unless a cut is pinned. One that has expired stays pinned, so that no query reads newer rows unnoticed. */
  get id() {
    return this.#pinned?.name ?? this.#pinned?.id;
  }

  get isNamed() {
    return Boolean(this.#pinned?.name);
  }

  /** Whether rows of that cut may be shown under this button. An answer that read no index has no cut. A name may have gone to another cut. */
  admits(cut) {
    return !this.#pinned || !cut || cut.id === this.#pinned.id || (this.isNamed && cut.name === this.#pinned.name);
  }

  /** Takes the cut of the answer on the screen, or null. */
  offer(cut) {
    // A name is offered for every index that has been read at the pinned cut. One that was pinned by its id alone has none yet.
    if (this.#pinned && !this.#pinned.name && cut?.id === this.#pinned.id) this.#pinned.seq_no = { ...this.#pinned.seq_no, ...cut.seq_no };
    this.#offered = cut;
    clearTimeout(this.#endOfOffer);
    if (cut && !cut.name) this.#endOfOffer = setTimeout(() => this.offer(null), Pin.#OFFERED_FOR_MS);
    this.#show();
  }

  /** Takes in that a named cut has been deleted. */
  forget(name) {
    if (this.#offered?.name === name) this.offer(null);
    if (this.#pinned?.name === name) this.release();
  }

  async renew() {
    const cut = this.#pinned;
    if (!cut?.seq_no || cut.name || this.#expired) return;
    const index = Object.keys(cut.seq_no)[0].replaceAll('"', '""');
    await query({ query: `SELECT 1 FROM "${index}" LIMIT 0`, cut: cut.id }).catch(failure => {
      if (cut === this.#pinned) this.#expired = failure.sqlstate === '40001';
    });
    this.#show();
  }

  #show() {
    this.#button.hidden = !this.#pinned && !this.#offered;
    this.#button.ariaPressed = Boolean(this.#pinned);
    this.#button.textContent = this.#pinned ? `Unpin cut ${this.id}${this.#expired ? ', which has expired' : ''}` : `Pin cut ${this.#offered?.name ?? this.#offered?.id}`;
    const cut = this.#pinned ?? this.#offered;
    byId('name').hidden = this.#button.hidden || this.#expired || Boolean(cut.name) || !cut.seq_no;
  }
}
