// Asks for the report once a second, and shows it. It sends nothing else.
import { drawBars } from './bars.js';
import { drawTrends } from './trends.js';
import { bytes, element, millis, position, tables } from './words.js';

const POLL_MILLIS = 1000;

/** Longer than the node takes to give up on the gate and ask the databases. */
const PATIENCE_MILLIS = 7000;

const WORST_CHANNELS = 7;

const byId = id => document.getElementById(id);
const firstLine = text => text?.split('\n')[0] ?? '';
let last = null;
let heardAt = Date.now();

async function poll() {
  try {
    const answer = await fetch('report', { signal: AbortSignal.timeout(PATIENCE_MILLIS) });
    last = await answer.json();
    heardAt = Date.now();
  } catch {
    last = null;
  }
  setTimeout(poll, POLL_MILLIS);
  show();
}

function show() {
  if (last === null) {
    say('unreachable', 'This node does not answer.', `What is shown is ${millis(Date.now() - heardAt)} old.`);
    return;
  }
  const { status, history } = last;
  showAnswer(status);
  showStages(status);
  byId('tide').hidden = status.channels.length === 0;
  byId('count').textContent = `(${status.channels.length}), by how far each has come in the source's WAL`;
  if (status.channels.length > 0) drawBars(status, history.at(-1)?.written ?? 0);
  byId('fill').value = status.queues ? status.queues.bytes / status.queues.cap_bytes : 0;
  drawTrends(history);
  showTables(status);
}

function say(state, headline, reason, detail = '', warnings = []) {
  document.body.dataset.state = state;
  document.title = `${state} · Tidemark`;
  // Text that stays the same is left alone, so that it can be selected.
  for (const [id, text] of Object.entries({ state, position: headline, reason, detail })) {
    if (byId(id).textContent !== text) byId(id).textContent = text;
  }
  byId('warnings').replaceChildren(...warnings.map(warning => element('li', {}, warning)));
}

function showAnswer(status) {
  const [, headline, reason] = status.summary.match(/^(.*?\.)(?: (.*))?$/s);
  const detail = status.waiting_for?.reason.split('\n').slice(1).join('\n');
  say(status.state, headline, reason ?? '', detail, [...status.concerns, ...status.warnings]);
}

function showStages(status) {
  const { source, queues, channels } = status;
  const limit = source.limit_bytes === null ? '' : ` of ${bytes(source.limit_bytes)}`;
  const retains = source.retained_bytes === null ? '' : `retains ${bytes(source.retained_bytes)}${limit} for Tidemark`;
  const withProblem = channels.filter(channel => channel.problem !== null).length;
  const appliers = new Set(channels.map(channel => channel.node).filter(Boolean)).size;
  const stages = {
    source: ['Source', source.lsn, source.problem ? 'does not answer' : retains],
    capture: ['Capture', source.read_lsn, status.throttled ? 'throttled' : status.capture && `on ${status.capture}`],
    queue: ['Queues, to the gate', status.gate_lsn, queues && `hold ${bytes(queues.bytes)} of ${bytes(queues.cap_bytes)}`],
    apply: [
      'Apply',
      channels.length > 0 && `${channels.length} channels`,
      channels.length > 0 && (withProblem > 0 ? `${withProblem} with a problem` : `on ${appliers} node${appliers === 1 ? '' : 's'}`),
    ],
    replica: [
      'Replica',
      status.consistent_lsn ?? (status.copying && `${status.copying.percent}% copied`),
      status.lag_bytes !== null && `${bytes(status.lag_bytes)} of WAL behind`,
    ],
  };
  byId('stages').replaceChildren(
    ...Object.entries(stages).map(([cause, [name, figure, note]]) =>
      element(
        'li',
        { class: status.waiting_for?.cause === cause ? 'awaited' : '', 'data-stage': cause },
        element('span', {}, name),
        element('b', {}, figure || '–'),
        element('small', {}, note || '\u00a0'),
      )),
  );
}

function showTables({ closed, channels, nodes, sites, copies }) {
  showTable('closed', closed?.tables ?? [], () => true, [
    ['table', 'names', table => table.name],
    ['since', '', table => table.since ?? table.since_lsn],
    ['reason', 'prose', table => table.reason],
    ['fix', 'prose', table => table.fix],
  ]);
  const hasProblem = each => each.problem !== null;
  const lag = each => each.lag_ms == null ? '?' : millis(each.lag_ms);
  const problem = each => firstLine(each.problem);
  const slowest = channels.toSorted((a, b) => position(a.resolved_lsn) - position(b.resolved_lsn) || b.queued_bytes - a.queued_bytes);
  showTable('channels', worstFirst(slowest, hasProblem).slice(0, WORST_CHANNELS), hasProblem, [
    ['channel', 'number', each => each.channel],
    ['lag', 'number', lag],
    ['queued', 'number', each => bytes(each.queued_bytes)],
    ['node', '', each => each.node ?? '–'],
    ['tables', 'names', each => tables(each.tables)],
    ['problem', 'prose', problem],
  ]);
  showTable('nodes', nodes, node => node.up === false || hasProblem(node), [
    ['node', '', node => node.name],
    ['host', '', node => node.host],
    ['state', '', node => (node.up === null ? 'unknown' : node.up ? 'up' : 'down')],
    ['roles', 'prose', node => node.roles.map(role => (node.leads.includes(role) ? `${role} (leads)` : role)).join(', ')],
    ['channels', 'number', node => (node.roles.includes('apply') ? node.channels : '')],
    ['problem', 'prose', problem],
  ]);
  showTable('sites', copies.length > 1 ? sites : [], site => site.state === 'waiting' || site.closed !== null, [
    ['site', '', site => site.name],
    ['state', '', site => site.state],
    ['lag', 'number', lag],
    ['consistent', '', site => site.consistent_lsn],
    ['read it at', 'prose', site => site.head ?? ''],
  ]);
  showTable('copies', copies.length > 1 ? copies : [], copy => copy.state !== 'following' || hasProblem(copy), [
    ['copy', '', copy => copy.name],
    ['state', '', copy => copy.state],
    ['lag', 'number', lag],
    ['consistent', '', copy => copy.consistent_lsn],
    ['read', '', copy => (copy.read ? 'yes' : 'no')],
    ['problem', 'prose', problem],
  ]);
}

function worstFirst(rows, isBad) {
  return rows.toSorted((a, b) => isBad(b) - isBad(a));
}

/** A column is a heading, a class and what to show of a row. One without contents is left out. */
function showTable(id, rows, isBad, columns) {
  const shown = columns.filter(([, , cell]) => rows.some(row => cell(row) !== ''));
  const table = element(
    'table',
    {},
    element('tr', {}, ...shown.map(([heading, kind]) => element('th', { class: kind }, heading))),
    ...worstFirst(rows, isBad).map(row =>
      element('tr', { class: isBad(row) ? 'bad' : '' }, ...shown.map(([, kind, cell]) => element('td', { class: kind }, cell(row))))),
  );
  byId(id).hidden = rows.length === 0;
  byId(id).replaceChildren(byId(id).firstElementChild, table);
}

addEventListener('resize', () => last !== null && show());
poll();
