// CodeMirror, with completion from the schema and a mark for an error.
import { byId, html } from './dom.js';
import { completions } from './words.js';

export class Editor {
  #editor;
  #errorMark;

  constructor(schema, onRun) {
    const offer = () => this.#editor.showHint({ hint: () => this.#hints(schema), completeSingle: false, customKeys: HINT_KEYS });
    const run = () => {
      this.#editor.closeHint();
      onRun();
    };
    this.#editor = CodeMirror(byId('editor'), {
      value: sessionStorage.getItem('sql') ?? '',
      mode: 'text/x-pgsql',
      theme: 'cutline',
      screenReaderLabel: 'SQL',
      autofocus: true,
      lineNumbers: true,
      lineWrapping: true,
      matchBrackets: true,
      smartIndent: false,
      // Tab leaves the editor, unless it takes a completion.
      extraKeys: { 'Ctrl-Enter': run, 'Cmd-Enter': run, 'Ctrl-/': 'toggleComment', 'Cmd-/': 'toggleComment', Tab: false, 'Shift-Tab': false },
    });
    this.#editor.on('inputRead', (_, change) => change.origin === '+input' && offer());
    this.#editor.on('change', () => {
      this.#errorMark?.clear();
      sessionStorage.setItem('sql', this.text);
    });
  }

  get isUntouched() {
    return sessionStorage.getItem('sql') === null;
  }

  get text() {
    return this.#editor.getValue();
  }

  /** Undo brings back what was there. */
  set text(text) {
    this.#editor.setValue(text);
    this.#editor.execCommand('goDocEnd');
    this.#editor.focus();
  }

  insert(text) {
    this.#editor.replaceSelection(text);
    this.#editor.focus();
  }

  /** Underlines the token at a position, which counts code points from 1, until the text changes. */
  markError(position) {
    const offset = [...this.text].slice(0, position - 1).join('').length;
    const { line, ch } = this.#editor.posFromIndex(Math.min(offset, this.text.trimEnd().length - 1));
    const { start, end } = this.#editor.getTokenAt({ line, ch: ch + 1 }, true);
    this.#errorMark?.clear();
    this.#errorMark = this.#editor.markText({ line, ch: start }, { line, ch: end }, { className: 'at-fault' });
    this.#editor.setCursor(this.#editor.posFromIndex(offset));
    this.#editor.focus();
  }

  #hints(schema) {
    const to = this.#editor.getCursor();
    const { from, options } = completions(this.text, this.#editor.indexFromPos(to), schema);
    const list = options.map(({ text, note }) => ({ text, render: item => item.append(text, html('small', {}, note)) }));
    return { list, from: this.#editor.posFromIndex(from), to };
  }
}

/** Not Enter, which must still begin a new line. */
const HINT_KEYS = {
  Up: (_, menu) => menu.moveFocus(-1),
  Down: (_, menu) => menu.moveFocus(1),
  Tab: (_, menu) => menu.pick(),
  Esc: (_, menu) => menu.close(),
};
