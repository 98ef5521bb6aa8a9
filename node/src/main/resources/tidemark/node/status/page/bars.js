// A bar for each channel, as high as it has come in the source's WAL, and two lines across them all.
import { bytes, millis, position, shape, tables } from './words.js';

const MARGIN = { top: 24, right: 118, bottom: 40 };
const LABEL_HEIGHT = 32;
const LETTER_WIDTH = 7;

/** One among a thousand must still catch the eye. */
const PROBLEM_WIDTH = 4;

const svg = document.getElementById('bars');
const tip = document.getElementById('tip');
let channels = [];
let pointer = null;

/** `rate` is the WAL written, in bytes a second. A channel that is only a moment behind at that rate is drawn as level. */
export function drawBars(status, rate) {
  channels = status.channels;
  const width = svg.clientWidth - MARGIN.right;
  const floor = svg.clientHeight - MARGIN.bottom;
  const consistent = position(status.consistent_lsn);
  const top = Math.max(consistent, ...channels.map(channel => position(channel.watermark_lsn)));
  const span = 1.25 * Math.max(top - consistent, rate / 2, 4096);
  const frame = {
    width,
    floor,
    step: width / channels.length,
    y: lsn => Math.min(floor, MARGIN.top + ((top - position(lsn)) / span) * (floor - MARGIN.top)),
  };
  const awaited = status.waiting_for?.channel;
  const showsProblem = channel => channel.problem !== null || channel.channel === awaited;
  svg.replaceChildren(
    ...channels.filter(channel => !showsProblem(channel)).map(channel => bar(frame, channel, false)),
    ...channels.filter(showsProblem).map(channel => bar(frame, channel, true)),
    ...numbers(frame),
    ...groups(frame),
    ...levels(frame, status),
    ...flag(frame, channels[awaited] ?? channels.find(showsProblem)),
  );
  showTip();
}

function bar(frame, channel, hasProblem) {
  const gap = frame.step >= 5 ? Math.max(1, frame.step * 0.14) : 0;
  const width = Math.max(frame.step - gap, hasProblem ? PROBLEM_WIDTH : 0);
  const x = (channel.channel + 0.5) * frame.step - width / 2;
  const upTo = (name, lsn) =>
    shape('rect', { class: name, x, width, y: frame.y(lsn), height: frame.floor - frame.y(lsn) });
  return shape(
    'g',
    { class: hasProblem ? 'channel has-problem' : 'channel', 'data-channel': channel.channel },
    upTo('watermark', channel.watermark_lsn),
    upTo('resolved', channel.resolved_lsn),
  );
}

function numbers(frame) {
  const every = [1, 2, 5, 10, 20, 50, 100, 200, 500].find(n => n * frame.step >= (n < 10 ? 24 : 48));
  return channels
    .filter(channel => channel.channel % every === 0)
    .map(({ channel }) => {
      const x = Math.max(LETTER_WIDTH / 2, (channel + 0.5) * frame.step);
      return shape('text', { x, y: frame.floor + 14, 'text-anchor': 'middle' }, channel);
    });
}

/** Names the tables under neighbours that carry the same ones, where there is room. */
function groups(frame) {
  const names = channels.map(channel => tables(channel.tables));
  const shapes = [];
  for (let first = 0, end = 0; first < names.length; first = end) {
    while (names[end] === names[first]) end++;
    const [x1, x2, y] = [first * frame.step + 2, end * frame.step - 2, frame.floor + 22];
    const letters = [...names[first]];
    const room = Math.floor((x2 - x1) / LETTER_WIDTH);
    if (room >= 8 && letters.length > 0) {
      const name = letters.length > room ? letters.slice(0, room - 1).join('') + '…' : names[first];
      shapes.push(
        shape('line', { class: 'bracket', x1, x2, y1: y, y2: y }),
        shape('text', { x: (x1 + x2) / 2, y: y + 15, 'text-anchor': 'middle' }, name),
      );
    }
  }
  return shapes;
}

function levels(frame, status) {
  const [gate, consistent] = [frame.y(status.gate_lsn), frame.y(status.consistent_lsn)];
  const parting = Math.max(0, LABEL_HEIGHT - (consistent - gate));
  const level = (name, lsn, y, label) =>
    shape(
      'g',
      { class: `level ${name}` },
      shape('line', { x1: 0, x2: frame.width + 8, y1: y, y2: y }),
      shape('text', { class: 'name', x: frame.width + 14, y: label - 2 }, name),
      shape('text', { x: frame.width + 14, y: label + 12 }, lsn ?? 'unknown'),
    );
  return [
    level('consistent', status.consistent_lsn, consistent, consistent + parting),
    level('gate', status.gate_lsn, gate, gate),
  ];
}

function flag(frame, channel) {
  if (channel === undefined) return [];
  const x = (channel.channel + 0.5) * frame.step;
  const left = x > frame.width / 2;
  return [
    shape('path', { class: 'flag', d: `M${x - 6} 9h12l-6 10z` }),
    shape(
      'text',
      { class: 'flag', x: x + (left ? -11 : 11), y: 17, 'text-anchor': left ? 'end' : 'start' },
      `channel ${channel.channel}`,
    ),
  ];
}

function showTip() {
  const width = svg.clientWidth - MARGIN.right;
  const step = width / channels.length;
  const isNear = each => Math.abs((each.channel + 0.5) * step - pointer) <= PROBLEM_WIDTH;
  const channel = pointer === null
    ? undefined
    : channels.find(each => each.problem !== null && isNear(each)) ?? channels[Math.floor(pointer / step)];
  tip.hidden = channel === undefined;
  if (channel === undefined) return;
  tip.textContent = [
    `Channel ${channel.channel} on ${channel.node ?? 'no node'}`,
    tables(channel.tables),
    `queued to ${channel.watermark_lsn}, applied to ${channel.resolved_lsn}`,
    `${millis(channel.lag_ms)} behind, ${bytes(channel.queued_bytes)} waiting`,
    channel.problem,
  ].filter(Boolean).join('\n');
  tip.style.left = `${pointer > width / 2 ? pointer - tip.offsetWidth : pointer + 32}px`;
}

svg.addEventListener('pointermove', event => {
  pointer = event.clientX - svg.getBoundingClientRect().left;
  showTip();
});
svg.addEventListener('pointerleave', () => {
  pointer = null;
  showTip();
});
