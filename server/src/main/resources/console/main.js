// Wires the parts of the console together.
import { get, poll, query } from './api.js';
import { chart } from './chart.js';
import { byId, counted, html } from './dom.js';
import { Editor } from './editor.js';
import { example } from './example.js';
import { History } from './history.js';
import { ClusterMap } from './map.js';
import { NamedCuts } from './named.js';
import { Pin } from './pin.js';
import { plan } from './plan.js';
import { showQueries } from './queries.js';
import { showReshapes } from './reshapes.js';
import { Schema } from './schema.js';
import { Settings } from './settings.js';
import { downloadCsv, table } from './table.js';
import { tokens } from './words.js';

const STALE_CUT_MS = 1500;

const schema = new Schema(name => editor.insert(name));
const editor = new Editor(schema.columns, () => run(false));
const history = new History(sql => (editor.text = sql));
const map = new ClusterMap();
const pin = new Pin(dropAnswerOfAnotherCut);
const namedCuts = new NamedCuts(pin);
const settings = new Settings(dropAnswerOfOtherSettings);
let running = new AbortController();
/** The one on the screen, or null. */
let answer = null;
let view = table;

async function run(explain) {
  const text = editor.text;
  const firstWord = tokens(text).find(token => token.kind !== 'comment' && token.word.trim())?.word;
  const isExplain = firstWord?.toUpperCase() === 'EXPLAIN';
  const prefix = explain && !isExplain ? 'EXPLAIN ANALYZE ' : '';
  const showsPlan = explain || isExplain;
  const { signal } = begin();
  history.add(text);
  const started = performance.now();
  const { fields } = settings;
  try {
    answer = await query({ ...fields, query: prefix + text, cut: pin.id, explain_cut: true }, signal)
      .catch(failure => keepSetting(failure, signal));
    if (answer) showAnswer(performance.now() - started, showsPlan);
    if (JSON.stringify(fields) !== JSON.stringify(settings.fields)) dropAnswerOfOtherSettings();
  } catch (failure) {
    if (signal.aborted) return;
    showError(failure);
    if (failure.position && editor.text === text) editor.markError(Math.max(1, failure.position - prefix.length));
  }
  byId('stop').disabled = true;
}

/** Keeps the setting of a SET or a RESET, and gives no answer. Any other failure is thrown again. */
async function keepSetting(failure, signal) {
  if (!failure.use) throw failure;
  const { cut, ...fields } = failure.use;
  if (cut !== undefined) await namedCuts.choose(cut);
  settings.keep(fields);
  signal.throwIfAborted();
  byId('summary').textContent = 'Kept for later queries on this page. The header shows what is set.';
  return null;
}

function showAnswer(elapsedMs, showsPlan) {
  pin.offer(answer.cut);
  byId('summary').textContent = summary(elapsedMs, showsPlan);
  if (showsPlan) byId('result').replaceChildren(plan(answer.rows.flat()));
  else showAs(view);
  dropAnswerOfAnotherCut();
}

/** The header must name what the rows were read at. Nothing is run again, since the editor may hold a change by now. */
function dropAnswerOfAnotherCut() {
  if (!pin.admits(answer?.cut)) clearAnswer(`Run a query to read cut ${pin.id}.`);
}

function dropAnswerOfOtherSettings() {
  if (answer) clearAnswer('Run the query again for the new settings.');
}

function clearAnswer(words) {
  answer = null;
  pin.offer(null);
  byId('result').replaceChildren();
  byId('views').hidden = true;
  byId('summary').textContent = words;
}

/** Stops the query before, and clears its answer so that it cannot be taken for the new one's. */
function begin() {
  running.abort();
  running = new AbortController();
  clearAnswer('Running…');
  byId('error').hidden = true;
  byId('stop').disabled = false;
  return running;
}

/** The node cancels a query whose client has hung up. */
function stop() {
  running.abort();
  byId('stop').disabled = true;
  byId('summary').textContent = 'Stopped. A change, such as DROP VIEW, may have been made all the same.';
}

function summary(elapsedMs, showsPlan) {
  const what = showsPlan ? 'Explained' : counted(answer.rows.length, 'row');
  const cut = answer.cut ? `, at cut ${answer.cut.name ?? `${answer.cut.id}, which was ${answer.cut.age_ms} ms old`}` : '';
  return `${what} in ${Math.round(elapsedMs)} ms${cut}`;
}

function showAs(chosen) {
  view = chosen;
  byId('views').hidden = false;
  byId('as-table').ariaPressed = view === table;
  byId('as-chart').ariaPressed = view === chart;
  byId('result').replaceChildren(view(answer));
}

function showError({ message, sqlstate, hint }) {
  byId('summary').textContent = '';
  byId('error').hidden = false;
  byId('error').replaceChildren(html('b', {}, message), html('small', {}, sqlstate), html('div', {}, hint));
}

function showCut(words, isFine) {
  byId('cut-age').textContent = words;
  byId('cut-age').classList.toggle('bad', !isFine);
}

async function watchNode() {
  const [{ node, user, cut_age_ms: ageMs }, queries] = await Promise.all([get('/_console/status'), get('/_cat/queries?format=json')]);
  byId('node-name').textContent = node;
  history.belongsTo(user);
  showCut(ageMs === null ? 'no cut yet' : `cut is ${(ageMs / 1000).toFixed(2)} s old`, ageMs !== null && ageMs < STALE_CUT_MS);
  showQueries(queries);
  return 1000;
}

/** Both calls make the node ask every other, so a larger cluster is looked at less often. */
async function watchCluster() {
  const [nodes, copies] = await Promise.all([get('/_cat/nodes?format=json'), get('/_cat/shards?format=json').catch(failure => failure)]);
  if (copies instanceof Error) map.show(nodes, [], copies);
  else map.show(nodes, copies);
  byId('map').classList.remove('stale');
  return Math.max(2000, 100 * nodes.length);
}

/** The node asks the leaders of all their shards what they keep. */
async function watchCuts() {
  await namedCuts.refresh();
  return 30_000;
}

async function watchReshapes() {
  const reshapes = await get('/_cat/reshapes?format=json');
  showReshapes(reshapes);
  return reshapes.length > 0 ? 1000 : 5000;
}

async function watchSchema() {
  await schema.refresh();
  if (editor.isUntouched) {
    const text = await example(schema.columns);
    if (editor.isUntouched) editor.text = text;
  }
  return 15_000;
}

byId('run').onclick = () => run(false);
byId('explain').onclick = () => run(true);
byId('stop').onclick = stop;
byId('as-table').onclick = () => showAs(table);
byId('as-chart').onclick = () => showAs(chart);
byId('csv').onclick = () => downloadCsv(answer);
poll(watchNode, () => showCut('this node does not answer', false));
poll(watchSchema);
poll(watchCuts);
poll(watchReshapes);
setInterval(() => pin.renew(), Pin.RENEW_EVERY_MS);
poll(watchCluster, () => byId('map').classList.add('stale'));
