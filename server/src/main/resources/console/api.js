// Calls to the node that served the page.

const MOST_ANSWER_MB = 32;
const PATIENCE_MS = 10_000;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** A failure that the node explained. `position` counts code points from 1. */
class Refusal extends Error {
  constructor({ reason, sqlstate, position, hint }) {
    super(reason);
    Object.assign(this, { sqlstate, position, hint });
  }
}

async function call(path, options) {
  // Not relative to the page, whose address may hold a password, which fetch refuses.
  const response = await fetch(location.origin + path, { cache: 'no-store', ...options });
  if (!response.ok) throw new Refusal((await response.json()).error);
  return response;
}

export const get = async path => (await call(path, { signal: AbortSignal.timeout(PATIENCE_MS) })).json();

export const post = path => call(path, { method: 'POST' });

/** Every number in the answer is a string of its digits, since a JavaScript number would round a bigint or a numeric. */
export async function query(request, signal) {
  const headers = { 'Content-Type': 'application/json' };
  const response = await call('/_sql', { method: 'POST', headers, body: JSON.stringify(request), signal });
  const text = await readBounded(response);
  return JSON.parse(text.replace(STRING_OR_NUMBER, token => (token[0] === '"' ? token : `"${token}"`)));
}

async function readBounded(response) {
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let text = '';
  for (let piece = await reader.read(); !piece.done; piece = await reader.read()) {
    text += piece.value;
    if (text.length > MOST_ANSWER_MB * 1e6) {
      await reader.cancel();
      throw new Error(`The answer is over ${MOST_ANSWER_MB} MB. Add a LIMIT, or export it with psql.`);
    }
  }
  return text;
}

/** Repeats a task while the page is visible, never two at once. The task gives the milliseconds to wait after it. */
export async function poll(task, onFailure = () => {}) {
  const afterFailureMs = 2000;
  for (;;) {
    while (document.hidden) {
      await new Promise(resolve => document.addEventListener('visibilitychange', resolve, { once: true }));
    }
    const waitMs = await task().catch(failure => {
      onFailure(failure);
      return afterFailureMs;
    });
    await new Promise(resolve => setTimeout(resolve, waitMs));
  }
}
