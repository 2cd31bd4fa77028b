// Every copy of every shard, as a square on its node, and a log of what has changed between two looks.
import { byId, counted, html } from './dom.js';

const NEW_LEADER_MS = 15_000;
const MOST_EVENTS = 5;
const NO_NODE = 'Missing copies';

const shardOf = copy => `${copy.index} shard ${copy.shard}`;

export class ClusterMap {
  #nodes = new Map();
  /** For each shard, the last node that was seen to lead it, and since when. */
  #leaders = new Map();
  /** For each node, the shards that it held when it last answered. */
  #lastHeld = new Map();

  /** Takes the rows of `_cat/nodes` and `_cat/shards`. */
  show(nodes, copies) {
    this.#noteNodes(nodes);
    this.#noteLeaders(copies.filter(copy => copy.prirep === 'p'));
    const held = this.#byNode(nodes, copies);
    const places = held.has(NO_NODE) ? [...nodes, { name: NO_NODE, state: '' }] : nodes;
    byId('map').replaceChildren(...places.map(node => this.#card(node, held.get(node.name) ?? [])));
  }

  /** `_cat/shards` gives no node for a copy that does not answer, so it is put where it was last seen. */
  #byNode(nodes, copies) {
    const away = nodes.filter(node => node.state === 'down').map(({ name }) => ({ name, shards: new Set(this.#lastHeld.get(name)) }));
    const held = Map.groupBy(copies, copy => copy.node ?? away.find(node => node.shards.delete(shardOf(copy)))?.name ?? NO_NODE);
    nodes.filter(node => node.state !== 'down').forEach(({ name }) => this.#lastHeld.set(name, held.get(name)?.map(shardOf)));
    return held;
  }

  #noteNodes(nodes) {
    for (const node of nodes) {
      const before = this.#nodes.get(node.name) ?? node;
      if (node.state !== before.state) log(`${node.name} is ${node.state}`);
      if (node.cut_assembler === 'true' && before.cut_assembler !== 'true') log(`${node.name} now assembles cuts`);
    }
    this.#nodes = new Map(nodes.map(node => [node.name, node]));
  }

  #noteLeaders(leaders) {
    const known = this.#leaders;
    leaders.filter(copy => !known.has(shardOf(copy))).forEach(copy => known.set(shardOf(copy), { node: copy.node, since: 0 }));
    const moved = leaders.filter(copy => known.get(shardOf(copy)).node !== copy.node);
    moved.forEach(copy => known.set(shardOf(copy), { node: copy.node, since: Date.now() }));
    Map.groupBy(moved, copy => copy.node).forEach((taken, node) => log(`${node} took the lead of ${counted(taken.length, 'shard')}`));
  }

  #card(node, copies) {
    const leads = copies.filter(copy => copy.prirep === 'p').length;
    const facts = `leads ${leads} of ${copies.length}${node.cut_assembler === 'true' ? ', assembles cuts' : ''}`;
    const strips = [...Map.groupBy(copies, copy => copy.index)].map(([index, ofIndex]) =>
      html('div', { class: 'strip' }, html('small', { title: index }, index), html('div', {}, ofIndex.map(copy => this.#square(copy)))));
    return html('div', { class: `node ${node.state}`, 'data-name': node.name },
      html('h3', {}, node.name, html('span', { class: 'state' }, node.state), html('small', {}, facts)),
      strips);
  }

  #square(copy) {
    const documents = copy.docs === null ? '' : `, ${counted(copy.docs, 'document')}`;
    return html('i', { class: this.#role(copy), title: `${shardOf(copy)}: ${copy.state.toLowerCase()}${documents}` });
  }

  #role(copy) {
    if (copy.prirep !== 'p') return ['INITIALIZING', 'UNASSIGNED'].includes(copy.state) ? copy.state.toLowerCase() : 'replica';
    return Date.now() - this.#leaders.get(shardOf(copy)).since < NEW_LEADER_MS ? 'promoted' : 'leader';
  }
}

function log(event) {
  const events = byId('events');
  events.prepend(html('li', {}, html('time', {}, new Date().toLocaleTimeString('en-GB')), event));
  events.children[MOST_EVENTS]?.remove();
}
