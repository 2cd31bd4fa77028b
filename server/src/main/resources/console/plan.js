// Draws the lines of EXPLAIN, which io.cutline.exec.coordinator.Explanation writes, as boxes that rows and keys flow down through.
// A box is { kind, title, details, inputs, output }, where `output` holds the labels of the edge that leaves it.
import { counted, html } from './dom.js';

const STAGE = /^(Stage \d+|Answer):$/;
const SOURCE = /^(Scan |Values |Rows of stage |Top-N pushdown: |Union of:)/;
const STAGE_USED = /^(?:Rows of|Top-N pushdown: the best of|Keys: .* of|On (?:workers|the coordinator): \w+ join, built from) stage (\d+)/;
const KEYS = /^Keys: (.*?) in .* of stage (\d+), (.*)$/;
const ACTUAL = /^Actual: time=(.* ms), documents visited=(.*), rows returned=(.*), bytes sent=.*, bytes received=(.*)$/;
const ON_COORDINATOR = 'On the coordinator: ';

export function plan(lines) {
  return html('div', { class: 'plan' },
    pictures(outline(lines)),
    html('details', {}, html('summary', {}, 'As text'), html('pre', {}, lines.join('\n'))));
}

/** Nests each line under the last one that is indented less. */
function outline(lines) {
  const open = [{ indent: -1, children: [] }];
  for (const line of lines) {
    const entry = { indent: line.search(/\S|$/), text: line.trim(), children: [] };
    while (open.at(-1).indent >= entry.indent) open.pop();
    open.at(-1).children.push(entry);
    open.push(entry);
  }
  return open[0].children;
}

/** A subquery or a share has stages of its own, and so a picture of its own. */
function pictures(entries) {
  const stages = new Map(entries.filter(entry => STAGE.test(entry.text)).map(entry => [entry.text, entry.children[0]]));
  return entries.filter(entry => entry.text === 'Answer:' || !STAGE.test(entry.text)).map(entry =>
    entry.text === 'Answer:'
      ? draw({ kind: 'answer', title: 'Answer', details: [], inputs: [flow(entry.children[0], stages)] })
      : html('div', { class: 'part' }, html('p', {}, entry.text), pictures(entry.children)));
}

/** A source with the steps on its workers, and after it those on the coordinator, if there are any. */
function flow(source, stages) {
  const lines = source.children.filter(entry => entry.children.length === 0 && !SOURCE.test(entry.text)).map(entry => entry.text);
  const late = lines.filter(line => line.startsWith(ON_COORDINATOR));
  const early = lines.filter(line => !late.includes(line));
  const first = {
    kind: 'source',
    title: source.text,
    details: early.filter(line => !KEYS.test(line) && !ACTUAL.test(line)),
    inputs: [...stagesUsed([source.text, ...early], stages), ...nestedFlows(source, stages)],
    output: early.map(line => ACTUAL.exec(line)).filter(Boolean).flatMap(measurements),
  };
  if (late.length === 0) return first;
  const details = late.map(line => line.slice(ON_COORDINATOR.length));
  return { kind: 'coordinator', title: 'On the coordinator', details, inputs: [first, ...stagesUsed(late, stages)], output: [] };
}

function measurements([, time, ...counts]) {
  const [documents, rows, bytes] = counts.map(count => count.replaceAll(',', ''));
  return [html('b', {}, `${counted(rows, 'row')} in ${time}`), `${counted(documents, 'document')} visited, ${counted(bytes, 'byte')} received`];
}

/** The inputs of a union, or the ways of a top-N pushdown, each of which is under a heading. */
function nestedFlows(source, stages) {
  return source.children.flatMap(entry => {
    if (SOURCE.test(entry.text)) return [flow(entry, stages)];
    return entry.children.map(child => labelled(flow(child, stages), [entry.text.replace(/:$/, '')]));
  });
}

function stagesUsed(lines, stages) {
  const numbers = new Set(lines.map(line => STAGE_USED.exec(line)?.[1]).filter(Boolean));
  const keys = lines.map(line => KEYS.exec(line)).filter(Boolean);
  return [...numbers].map(number => labelled(
    takeStage(number, stages),
    keys.filter(match => match[2] === number).map(([, column, , how]) => html('b', { class: 'keys' }, `${column}: ${inWords(how)}`))));
}

const inWords = how => how
  .replace(/^keys=(\S+)/, (_, n) => counted(n.replaceAll(',', ''), 'key'))
  .replace(/exact batches=(\S+)/, (_, n) => `${n} exact batch${n === '1' ? '' : 'es'}`);

const labelled = (box, labels) => ({ ...box, output: [...box.output, ...labels] });

/** A stage is drawn where it is first used, and only named after that, which keeps the picture a tree. */
function takeStage(number, stages) {
  const source = stages.get(`Stage ${number}:`);
  stages.delete(`Stage ${number}:`);
  const box = source ? flow(source, stages) : { kind: 'again', title: 'The same rows', details: [], inputs: [], output: [] };
  return { ...box, stage: `stage ${number}` };
}

function draw({ kind, stage, title, details, inputs, output }) {
  const [, name, remark] = /^(.*?)(?: \((.*)\))?$/s.exec(title);
  return html('div', { class: 'tree' },
    html('div', { class: 'inputs' }, inputs.map(draw)),
    html('div', { class: `box ${kind}` },
      html('h3', {}, name, ' ', stage && html('span', { class: 'stage' }, stage), remark && html('small', {}, remark)),
      details.map(detail => html('p', {}, detail))),
    output && html('div', { class: 'edge' }, output.map(label => html('div', {}, label))));
}
