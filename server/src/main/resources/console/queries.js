// The queries that this node is running.
import { post } from './api.js';
import { byId, html } from './dom.js';

const MOST_SHOWN = 20;

/** Takes the rows of `_cat/queries`. A query keeps its element, so that a refresh never swallows a click. */
export function showQueries(running) {
  const longest = running.toSorted((a, b) => b.elapsed_ms - a.elapsed_ms).slice(0, MOST_SHOWN);
  const list = byId('queries');
  [...list.children].filter(item => !longest.some(query => query.id === item.dataset.id)).forEach(item => item.remove());
  for (const query of longest) {
    const item = [...list.children].find(old => old.dataset.id === query.id) ?? list.appendChild(entry(query));
    item.querySelector('time').textContent = `${(query.elapsed_ms / 1000).toFixed(1)} s`;
  }
}

function entry({ id, user, sql }) {
  const cancel = html('button', {}, 'Cancel');
  cancel.addEventListener('click', () => {
    cancel.disabled = true;
    post(`/_queries/${id}/_cancel`).catch(() => (cancel.disabled = false));
  });
  return html('li', { 'data-id': id }, html('time', {}), html('small', {}, user), html('code', { title: sql }, sql), cancel);
}
