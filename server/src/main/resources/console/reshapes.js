// The reshapes that are under way. The part is hidden while there is none.
import { byId, counted, html } from './dom.js';

/** Takes the rows of `_cat/reshapes`. */
export function showReshapes(reshapes) {
  byId('reshaping').hidden = reshapes.length === 0;
  byId('reshapes').replaceChildren(...reshapes.map(entry));
}

function entry({ index, stage, serving, documents, copied, misfits, problem }) {
  const isCopying = stage === 'copying' && Number(documents) > 0;
  const done = Math.min(copied, documents);
  const facts = isCopying ? `${done.toLocaleString('en')} of ${counted(documents, 'document')}` : `the ${serving} index serves`;
  const trouble = problem ?? (Number(misfits) > 0 && `${counted(misfits, 'document')} cannot take the new types`);
  return html('li', {},
    `${index}: ${stage}`,
    isCopying && html('progress', { max: Math.max(1, documents), value: done, 'aria-label': `Copy of ${index}` }),
    html('small', {}, facts),
    trouble && html('b', {}, trouble));
}
