// A first query to run, made from whatever indices there are. Small samples keep it from being one with a dull answer.
import { query } from './api.js';
import { quoted } from './words.js';

const MOST_INDICES = 20;
const MOST_KEYS_TRIED = 4;
const SAMPLE_ROWS = 200;
const PATIENCE_MS = 1500;

const rowsOf = sql => query({ query: sql, cache: false }, AbortSignal.timeout(PATIENCE_MS)).then(({ rows }) => rows, () => []);

/** @param schema a map from each index to its columns, with the indices of most shards first */
export async function example(schema) {
  if (schema.size === 0) return '-- There is no index yet. Make one with: bin/cutline load NAME FILE\nSELECT version()';
  const { index, key, condition } = (await findJoin([...schema].slice(0, MOST_INDICES))) ?? { index: schema.keys().next().value };
  const group = await findGroup(index, schema.get(index).filter(({ name, type }) => name !== key && /^(text|boolean)$/.test(type)));
  return [
    '-- An example. Ctrl+Enter runs it.',
    `SELECT ${group ? `${group}, ` : ''}count(*)`,
    `FROM ${quoted(index)}`,
    condition && `WHERE ${condition}`,
    group && 'GROUP BY 1 ORDER BY 2 DESC LIMIT 20',
  ].filter(Boolean).join('\n');
}

/** A column that two indices share, with some values in common. It may be unique in neither, and IN cannot multiply rows. */
async function findJoin(indices) {
  const shared = indices.flatMap(([index, mine], i) => indices.slice(i + 1).flatMap(([other, theirs]) => mine
    .filter(({ name, type }) => /^(text|integer|bigint)$/.test(type) && theirs.some(column => column.name === name && column.type === type))
    .map(({ name }) => ({ index, key: name, condition: `${quoted(name)} IN (SELECT ${quoted(name)} FROM ${quoted(other)})` }))));
  for (const join of shared.slice(0, MOST_KEYS_TRIED)) {
    const sample = `SELECT ${quoted(join.key)} FROM ${quoted(join.index)} LIMIT ${SAMPLE_ROWS}`;
    if ((await rowsOf(`SELECT 1 FROM (${sample}) AS sample WHERE ${join.condition} LIMIT 1`)).length > 0) return join;
  }
  return null;
}

/** The column with the fewest values, if it has more than one. */
async function findGroup(index, columns) {
  if (columns.length === 0) return null;
  const names = columns.map(({ name }) => quoted(name));
  const counts = names.map(name => `count(DISTINCT ${name})`).join(', ');
  const [values = []] = await rowsOf(`SELECT ${counts} FROM (SELECT ${names.join(', ')} FROM ${quoted(index)} LIMIT ${SAMPLE_ROWS}) AS sample`);
  return names.map((name, i) => ({ name, values: Number(values[i]) })).filter(({ values }) => values > 1).sort((a, b) => a.values - b.values)[0]?.name;
}
