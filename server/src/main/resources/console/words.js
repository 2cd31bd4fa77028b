// What the editor knows of SQL: enough to complete a word. The node does the parsing.

const KEYWORDS = new Set(`SELECT FROM WHERE GROUP BY HAVING ORDER LIMIT OFFSET JOIN LEFT RIGHT FULL INNER OUTER CROSS ON
  USING AS AND OR NOT IN IS NULL EXISTS BETWEEN LIKE ILIKE CASE WHEN THEN ELSE END DISTINCT FILTER UNION ALL WITH ASC DESC
  NULLS FIRST LAST CAST INTERVAL TRUE FALSE VALUES EXPLAIN ANALYZE`.split(/\s+/));
const FUNCTIONS = 'count sum min max avg coalesce nullif match date_trunc extract now lower upper length round'.split(' ');
const TOKEN = /(?<comment>--.*|\/\*[^]*?(?:\*\/|$))|(?<literal>'[^']*'?|\d[\d.]*)|(?<name>"[^"]*"?|[\p{L}_][\p{L}\d_]*)|\s+|[^]/gu;
const MOST_COMPLETIONS = 8;

/** Pieces that add up to the text. */
export function tokens(text) {
  return [...text.matchAll(TOKEN)].map(({ 0: word, index: from, groups }) => {
    const kind = KEYWORDS.has(word.toUpperCase()) ? 'keyword' : (Object.keys(groups).find(name => groups[name]) ?? 'other');
    return { word, kind, from, to: from + word.length };
  });
}

export const quoted = name =>
  /^[a-z_][a-z\d_]*$/.test(name) && !KEYWORDS.has(name.toUpperCase()) ? name : `"${name.replaceAll('"', '""')}"`;

const unquoted = word => (word.startsWith('"') ? word.replaceAll('"', '') : word.toLowerCase());

/**
 * What could replace the text between `from` and the caret.
 * @param schema a map from each index to its columns
 */
export function completions(text, caret, schema) {
  const all = tokens(text).filter(token => token.word.trim());
  const before = all.filter(token => token.from < caret);
  const last = before.at(-1);
  if (last?.to !== caret || !(last.word === '.' || ['name', 'keyword'].includes(last.kind))) return { from: caret, options: [] };
  const typed = last.word === '.' ? '' : before.pop().word;
  const prefix = unquoted(typed).toLowerCase();
  const options = candidates(before, all, schema).filter(option => option.name.toLowerCase().startsWith(prefix));
  const distinct = options.filter((option, i) => options.findIndex(other => other.text === option.text) === i);
  const isComplete = distinct.some(option => option.name.toLowerCase() === prefix);
  return { from: caret - typed.length, options: isComplete ? [] : distinct.slice(0, MOST_COMPLETIONS) };
}

function candidates(before, all, schema) {
  const named = namedIndices(all, schema);
  const columns = index => (schema.get(index) ?? []).map(({ name, type }) => ({ name, text: quoted(name), note: type }));
  const plain = (names, note) => [...names].map(name => ({ name, text: name, note }));
  const previous = before.at(-1)?.word.toUpperCase();
  if (previous === '.') return columns(named.get(unquoted(before.at(-2)?.word ?? '')));
  if (previous === 'FROM' || previous === 'JOIN') return [...schema.keys()].map(name => ({ name, text: quoted(name), note: 'index' }));
  const indices = named.size > 0 ? named.values() : schema.keys();
  return [...[...indices].flatMap(columns), ...plain(KEYWORDS, ''), ...plain(FUNCTIONS, 'function')];
}

/** The indices in the query, by their names and their aliases. */
function namedIndices(all, schema) {
  const named = new Map();
  const words = all.filter(token => token.word.toUpperCase() !== 'AS');
  words.forEach((token, i) => {
    const index = unquoted(token.word);
    if (!schema.has(index)) return;
    named.set(index, index);
    if (words[i + 1]?.kind === 'name') named.set(unquoted(words[i + 1].word), index);
  });
  return named;
}
