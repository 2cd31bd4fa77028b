// A plain textarea with transparent text. A copy of the text behind it has the colours and the mark of an error.
import { byId, html } from './dom.js';
import { completions, tokens } from './words.js';

export class Editor {
  #area = byId('sql');
  #list = byId('completions');
  #offer = { from: 0, options: [] };
  #chosen = 0;

  constructor(schema, onRun) {
    this.#area.addEventListener('input', () => {
      sessionStorage.setItem('sql', this.text);
      this.#paint();
      this.#show(completions(this.text, this.#area.selectionStart, schema));
    });
    this.#area.addEventListener('keydown', event => this.#press(event, onRun));
    this.#area.addEventListener('blur', () => this.#close());
    this.#area.addEventListener('click', () => this.#close());
    this.#area.value = sessionStorage.getItem('sql') ?? '';
    this.#paint();
  }

  get text() {
    return this.#area.value;
  }

  /** Types at the caret, in the only way that keeps the browser's undo history. */
  insert(text) {
    this.#area.focus();
    document.execCommand('insertText', false, text);
    this.#close();
  }

  /** Underlines the token at a position, which counts code points from 1, until the text changes. */
  markError(position) {
    const offset = [...this.text].slice(0, position - 1).join('').length;
    this.#paint(Math.min(offset, this.text.trimEnd().length - 1));
    this.#area.focus();
    this.#area.setSelectionRange(offset, offset);
  }

  #paint(errorOffset = -1) {
    const spans = tokens(this.text).map(({ word, kind, from, to }) =>
      html(from <= errorOffset && errorOffset < to ? 'mark' : 'span', { class: kind, 'data-from': from }, word));
    byId('backdrop').replaceChildren(html('span', {}, spans), '\n');
  }

  #press(event, onRun) {
    const count = this.#offer.options.length;
    if (event.key === 'Enter' && (event.ctrlKey || event.metaKey)) {
      this.#close();
      onRun();
    } else if (count > 0 && event.key === 'Tab') {
      this.#accept(this.#offer.options[this.#chosen]);
    } else if (count > 0 && (event.key === 'ArrowDown' || event.key === 'ArrowUp')) {
      this.#show(this.#offer, (this.#chosen + count + (event.key === 'ArrowDown' ? 1 : -1)) % count);
    } else {
      return this.#close();
    }
    event.preventDefault();
  }

  #show(offer, chosen = 0) {
    [this.#offer, this.#chosen] = [offer, chosen];
    this.#list.hidden = offer.options.length === 0;
    this.#list.replaceChildren(...offer.options.map((option, i) => this.#item(option, i === chosen)));
    const word = byId('backdrop').querySelector(`[data-from="${Math.min(offer.from, this.#area.selectionStart - 1)}"]`);
    if (word) Object.assign(this.#list.style, { left: `${word.offsetLeft}px`, top: `${word.offsetTop + word.offsetHeight}px` });
  }

  #item(option, isChosen) {
    const item = html('li', { role: 'option', 'aria-selected': isChosen }, option.text, html('small', {}, option.note));
    item.addEventListener('mousedown', event => {
      event.preventDefault();
      this.#accept(option);
    });
    return item;
  }

  #accept(option) {
    this.#area.selectionStart = this.#offer.from;
    this.insert(option.text);
  }

  #close() {
    this.#show({ from: 0, options: [] });
  }
}
