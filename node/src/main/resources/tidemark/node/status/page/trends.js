// The charts over time. The gate keeps five minutes; the page keeps what it has seen for longer.
import { bytes, millis } from './words.js';

const KEPT_SECONDS = 30 * 60;
const LEAST_SECONDS = 60;
const GAP_SECONDS = 3;
const HEIGHT = 132;

/** Ticks at round numbers of kB and MB, which powers of ten are not. */
const BINARY = Array.from({ length: 40 }, (unused, power) => 2 ** (power + 9));

const TRENDS = [
  { id: 'lag', show: millis, least: 100, lines: { lag_ms: '--applied' } },
  {
    id: 'throughput',
    show: rate => (rate === 0 ? '0' : `${bytes(rate)}/s`),
    least: 64 << 10,
    ticks: BINARY,
    lines: { written: '--written', replicated: '--applied' },
  },
  { id: 'queues', show: bytes, least: 1 << 20, ticks: BINARY, lines: { queued_bytes: '--applied' } },
];

let samples = [];

export function drawTrends(history) {
  const since = samples.at(-1)?.at ?? 0;
  samples.push(...history.filter(sample => sample.at > since));
  const now = samples.at(-1)?.at;
  samples = samples.filter(sample => sample.at > now - KEPT_SECONDS);
  document.getElementById('trends').hidden = samples.length === 0;
  if (samples.length === 0) return;
  // A time without a gate stays blank.
  const points = samples.flatMap((sample, i) =>
    i > 0 && sample.at - samples[i - 1].at > GAP_SECONDS ? [{ at: sample.at - 1 }, sample] : [sample]);
  for (const trend of TRENDS) {
    const place = document.getElementById(trend.id);
    trend.plot ??= plot(trend, place);
    trend.plot.setSize({ width: place.clientWidth, height: HEIGHT });
    trend.plot.setData(['at', ...Object.keys(trend.lines)].map(key => points.map(p => p[key] ?? null)));
  }
}

function plot(trend, place) {
  const colour = name => () => getComputedStyle(document.body).getPropertyValue(name);
  const axis = {
    stroke: colour('--faint'),
    font: '11px system-ui, sans-serif',
    grid: { stroke: colour('--rule'), width: 1 },
    ticks: { show: false },
  };
  const clock = seconds => new Date(seconds * 1000).toTimeString().slice(0, 8);
  const line = name => ({
    stroke: colour(name),
    width: 2,
    points: { show: false },
    fill: name === '--applied' ? '#2b8ca826' : undefined,
  });
  return new uPlot(
    {
      width: place.clientWidth,
      height: HEIGHT,
      padding: [12, 22, 0, 0],
      legend: { show: false },
      cursor: { y: false, drag: { x: false } },
      scales: {
        x: { range: (self, first, last) => [Math.min(first, last - LEAST_SECONDS), last] },
        y: { range: (self, lowest, highest) => [0, Math.max(trend.least, highest * 1.1)] },
      },
      axes: [
        { ...axis, size: 24, space: 75, values: (self, ticks) => ticks.map(clock) },
        { ...axis, size: 74, space: 24, incrs: trend.ticks, values: (self, ticks) => ticks.map(tick => (tick ? trend.show(tick) : '0')) },
      ],
      series: [{}, ...Object.values(trend.lines).map(line)],
      hooks: { setCursor: [self => caption(trend, self, place)], setData: [self => caption(trend, self, place)] },
    },
    null,
    place,
  );
}

/** The value under the pointer, or else the latest. */
function caption(trend, self, place) {
  const values = self.data.at(-1);
  const value = values[self.cursor.idx ?? values.length - 1];
  place.parentElement.querySelector('.now').textContent = value == null ? '' : trend.show(value);
}
