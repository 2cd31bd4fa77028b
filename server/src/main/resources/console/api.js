// Calls to the node that served the page.

const MOST_ANSWER_MB = 32;
const PATIENCE_MS = 10_000;
const STRING_NUMBER_OR_BRACKET = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*|[[\]{}]/g;
/** Inside the answer, its rows, and one row. */
const DEPTH_OF_A_VALUE = 3;

/** A failure that the node explained. `position` counts code points from 1. For a SET, `use` has the fields of a request that do the same. */
class Refusal extends Error {
  constructor({ reason, sqlstate, position, hint, use }) {
    super(reason);
    Object.assign(this, { sqlstate, position, hint, use });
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

const withJson = (method, body) => ({ method, headers: { 'Content-Type': 'application/json' }, body: JSON.stringify(body) });

export const send = async (method, path, body) => (await call(path, withJson(method, body))).json();

/** Every number in the answer is a string of its digits, since a JavaScript number would round a bigint or a numeric. */
export async function query(request, signal) {
  const response = await call('/_sql', { ...withJson('POST', request), signal });
  const answer = JSON.parse(withValuesQuoted(await readBounded(response)));
  // One that fails after its first rows has had status 200.
  if (answer.error) throw new Refusal(answer.error);
  return answer;
}

/** An array or a JSON value becomes a string too, of its text as it was sent. */
function withValuesQuoted(text) {
  const pieces = [];
  let copied = 0;
  let depth = 0;
  let start = 0;
  for (const { 0: token, index } of text.matchAll(STRING_NUMBER_OR_BRACKET)) {
    if (depth <= DEPTH_OF_A_VALUE) start = index;
    const closes = token === ']' || token === '}';
    if (closes) depth--;
    if (token === '[' || token === '{') {
      depth++;
    } else if (closes ? depth === DEPTH_OF_A_VALUE : depth <= DEPTH_OF_A_VALUE && token[0] !== '"') {
      pieces.push(text.slice(copied, start), JSON.stringify(text.slice(start, index + token.length)));
      copied = index + token.length;
    }
  }
  return pieces.join('') + text.slice(copied);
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
