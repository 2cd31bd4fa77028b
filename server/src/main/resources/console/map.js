// The cluster, and a log of what has changed between two looks. In a small one every copy of every shard is a square on its
// node. In a large one every node is a square, and only the one that was clicked shows its copies.
import { byId, counted, html } from './dom.js';

const NEW_LEADER_MS = 15_000;
const MOST_EVENTS = 5;
const MOST_CARDS = 6;
const MOST_SQUARES = 2000;
const NO_NODE = 'Missing copies';
const HIDDEN = '_reshape:';

const shardOf = copy => `${copy.index} shard ${copy.shard}`;
const otherName = index => (index.startsWith(HIDDEN) ? index.slice(HIDDEN.length) : HIDDEN + index);

export class ClusterMap {
  #nodes = new Map();
  /** For each shard, the last node that was seen to lead it, and since when. */
  #leaders = new Map();
  /** For each node, the shards that it held when it last answered. */
  #lastHeld = new Map();
  #chosen;

  /** Takes the rows of `_cat/nodes` and `_cat/shards`, and the failure of the latter if it gave none. */
  show(nodes, copies, failure) {
    this.#noteNodes(nodes);
    this.#noteLeaders(copies.filter(copy => copy.prirep === 'p'));
    const held = this.#byNode(nodes, copies);
    const places = held.has(NO_NODE) ? [...nodes, { name: NO_NODE, state: '' }] : nodes;
    const card = node => this.#card(node, held.get(node.name) ?? []);
    byId('totals').replaceChildren(...totals(nodes, copies, failure));
    if (nodes.length <= MOST_CARDS && copies.length <= MOST_SQUARES) {
      byId('map').replaceChildren(...places.map(card));
      return;
    }
    const detail = html('div', {}, places.filter(node => node.name === this.#chosen).map(card));
    const tiles = places.map(node => {
      const tile = this.#tile(node, held.get(node.name) ?? []);
      tile.onclick = () => {
        this.#chosen = node.name;
        detail.replaceChildren(card(node));
      };
      return tile;
    });
    byId('map').replaceChildren(html('div', { class: nodes.length > 200 ? 'tiles' : 'tiles few' }, tiles), detail);
  }

  /** It takes the colour of the most notable of its copies. */
  #tile(node, copies) {
    const roles = new Set(copies.map(copy => this.#role(copy)));
    const role = node.state === 'down' ? 'away' : (['unassigned', 'initializing', 'promoted', 'leader'].find(one => roles.has(one)) ?? 'replica');
    return html('i', { class: role, 'data-name': node.name, title: `${node.name} ${node.state}, with ${counted(copies.length, 'shard')}` });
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
      if (node.cut_assembler === 'true' && before.cut_assembler !== 'true') log(`${node.name} now assembles cuts`);
    }
    const changed = nodes.filter(node => node.state !== (this.#nodes.get(node.name) ?? node).state);
    Map.groupBy(changed, node => node.state).forEach((alike, state) => log(`${named(alike.map(node => node.name))} ${alike.length > 1 ? 'are' : 'is'} ${state}`));
    this.#nodes = new Map(nodes.map(node => [node.name, node]));
  }

  #noteLeaders(leaders) {
    this.#followSwitches(leaders);
    const known = this.#leaders;
    leaders.filter(copy => !known.has(shardOf(copy))).forEach(copy => known.set(shardOf(copy), { node: copy.node, since: 0 }));
    const moved = leaders.filter(copy => known.get(shardOf(copy)).node !== copy.node);
    moved.forEach(copy => known.set(shardOf(copy), { node: copy.node, since: Date.now() }));
    if (moved.length > 0) log(`${named([...new Set(moved.map(copy => copy.node))])} took the lead of ${counted(moved.length, 'shard')}`);
  }

  /** At a reshape's switch two indices swap names. That is taken to have happened if it explains the leaders better. */
  #followSwitches(leaders) {
    const before = new Map(this.#leaders);
    for (const [index, ofIndex] of Map.groupBy(leaders, copy => copy.index)) {
      const seenAs = name => ofIndex.map(({ shard }) => before.get(shardOf({ index: name, shard })));
      const unmoved = seen => seen.filter((leader, i) => leader?.node === ofIndex[i].node).length;
      const other = seenAs(otherName(index));
      if (unmoved(other) <= unmoved(seenAs(index))) continue;
      ofIndex.forEach((copy, i) => this.#leaders.set(shardOf(copy), other[i] ?? { node: copy.node, since: 0 }));
    }
    const listed = new Set(leaders.map(copy => copy.index));
    const isOfAnEndedReshape = shard => shard.startsWith(HIDDEN) && !listed.has(shard.split(' ')[0]);
    [...before.keys()].filter(isOfAnEndedReshape).forEach(shard => this.#leaders.delete(shard));
  }

  #card(node, copies) {
    const leads = copies.filter(copy => copy.prirep === 'p').length;
    const facts = `leads ${leads} of ${copies.length}${node.cut_assembler === 'true' ? ', assembles cuts' : ''}`;
    const strips = [...Map.groupBy(copies, copy => copy.index)].map(([index, ofIndex]) =>
      html('div', { class: ofIndex.length > 100 ? 'strip dense' : 'strip' }, html('small', { title: index }, index.replace(HIDDEN, '↻ ')), html('div', {}, ofIndex.map(copy => this.#square(copy)))));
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

const named = names => (names.length > 3 ? `${names.slice(0, 2).join(', ')} and ${names.length - 2} more` : names.join(', '));

function totals(nodes, copies, failure) {
  const down = nodes.filter(node => node.state === 'down').map(node => node.name);
  const shards = new Set(copies.map(shardOf)).size;
  const leaderless = shards - new Set(copies.filter(copy => copy.prirep === 'p').map(shardOf)).size;
  const troubles = [down.length > 0 && `Down: ${named(down)}.`, leaderless > 0 && `${counted(leaderless, 'shard')} without a leader.`];
  const counts = `${counted(nodes.length, 'node')}${failure ? '' : `, ${counted(shards, 'shard')}`}. `;
  return [counts, html('b', {}, [failure && `The shards cannot be listed: ${failure.message}.`, ...troubles].filter(Boolean).join(' '))];
}

function log(event) {
  const events = byId('events');
  events.prepend(html('li', {}, html('time', {}, new Date().toLocaleTimeString('en-GB')), event));
  events.children[MOST_EVENTS]?.remove();
}
