// The list of named cuts, and the dialog that names the pinned one.
import { get, send } from './api.js';
import { byId, counted, html } from './dom.js';

const BYTES = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });

export class NamedCuts {
  #pin;
  #shown = '';
  #isSaving = false;

  constructor(pin) {
    this.#pin = pin;
    byId('name').onclick = () => this.#ask();
    byId('naming').querySelector('form').onsubmit = event => {
      event.preventDefault();
      this.#make();
    };
    byId('naming-cancel').onclick = () => byId('naming').close();
  }

  async refresh() {
    const { cuts } = await get('/_cuts');
    if (JSON.stringify(cuts) === this.#shown) return;
    this.#shown = JSON.stringify(cuts);
    byId('cuts').replaceChildren(...cuts.map(cut => this.#item(cut)));
  }

  /** Does what `SET cutline.cut` would. It takes a name, an id, or nothing for the newest cut. */
  async choose(nameOrId) {
    if (!nameOrId) return this.#pin.release();
    if (/^\d+$/.test(nameOrId)) return this.#pin.hold({ id: nameOrId });
    const cut = (await get('/_cuts')).cuts.find(({ name }) => name === nameOrId);
    if (!cut) throw new Error(`No cut has the name ${nameOrId}.`);
    return this.#pin.hold(cut);
  }

  #item(cut) {
    const read = html('button', { title: 'Make every query here read this cut' }, cut.name);
    read.disabled = cut.state === 'making' || cut.state === 'deleting';
    read.onclick = () => this.#pin.hold(cut);
    const remove = html('button', { 'aria-label': `Delete ${cut.name}` }, 'Delete');
    remove.onclick = async () => {
      if (!confirm(`Delete the cut ${cut.name}, for everybody? It cannot be made again.`)) return;
      await send('DELETE', pathOf(cut.name)).then(() => this.#pin.forget(cut.name), failure => alert(failure.message));
      await this.refresh();
    };
    const taken = cut.taken_at && new Date(cut.taken_at).toLocaleString();
    const cost = cut.kept_bytes !== null && `keeps ${counted(cut.kept_versions, 'old version')}, ${sizeOf(cut.kept_bytes)}`;
    const state = cut.state !== 'ready' && html('b', {}, cut.state);
    return html('li', {}, html('div', {}, read, state, remove), [taken, Object.keys(cut.indices).join(', '), cost].map(line => line && html('small', {}, line)));
  }

  /** The cut is pinned meanwhile, or it would expire while its name is typed. */
  #ask() {
    const wasPinned = Boolean(this.#pin.id);
    byId('naming-indices').value = Object.keys(this.#pin.hold().seq_no).join(', ');
    byId('naming-error').textContent = '';
    byId('naming').onclose = () => {
      // A request that has been sent cannot be called off, and a browser lets no page ignore a second Esc.
      if (this.#isSaving) byId('naming').showModal();
      else if (!wasPinned && !this.#pin.isNamed && !byId('naming').open) this.#pin.release();
    };
    byId('naming').showModal();
  }

  async #make() {
    const indices = byId('naming-indices').value.split(/[\s,]+/).filter(Boolean);
    this.#setSaving(true);
    try {
      this.#pin.hold(await send('PUT', pathOf(byId('naming-name').value.trim()), { indices, cut: this.#pin.id }));
      byId('naming').close();
    } catch (failure) {
      byId('naming-error').textContent = failure.message;
      if (!byId('naming').open) byId('naming').showModal();
    }
    this.#setSaving(false);
    await this.refresh().catch(() => {});
  }

  #setSaving(isSaving) {
    this.#isSaving = byId('naming-save').disabled = byId('naming-cancel').disabled = isSaving;
    byId('naming-save').textContent = isSaving ? 'Saving…' : 'Save';
  }
}

const pathOf = name => `/_cuts/${encodeURIComponent(name)}`;

function sizeOf(bytes) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${BYTES.format(bytes / 1000 ** power)} ${['bytes', 'kB', 'MB', 'GB', 'TB'][power]}`;
}
