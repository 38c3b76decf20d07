// The parts that pages are built from. Strings only ever become text nodes, never HTML.
import uPlot from './uplot.js';

const LEGEND_HEIGHT = 32;

export function element(tag, properties, ...children) {
  const node = Object.assign(document.createElement(tag), properties);
  node.append(...children.flat().filter((child) => child !== null && child !== undefined && child !== false));
  return node;
}

export const count = (n) => n.toLocaleString('en-US', { maximumFractionDigits: 1 });

export function bytes(n) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
  const power = Math.min(Math.floor(Math.log10(Math.max(Math.abs(n), 1)) / 3), units.length - 1);
  return `${Number((n / 1000 ** power).toPrecision(3))} ${units[power]}`;
}

export function duration(ms) {
  if (ms < 1000) return `${ms} ms`;
  return ms < 120_000 ? `${(ms / 1000).toFixed(1)} s` : `${Math.round(ms / 60_000)} min`;
}

/** The catalog's TIMESTAMPs are in UTC, and its TIMESTAMPTZs end in an offset. */
export const dateOf = (timestamp) => new Date(timestamp.replace(' ', 'T').replace(/T[\d:.]+$/, '$&Z').replace(/[+-]\d\d$/, '$&:00'));

export const time = (timestamp) =>
  dateOf(timestamp).toLocaleString('en-GB', {
    day: 'numeric', month: 'short', hour: '2-digit', minute: '2-digit', second: '2-digit',
  });

const address = (page, argument) => `#${page}/${encodeURIComponent(argument)}`;
export const link = (page, argument) => element('a', { href: address(page, argument) }, String(argument));
export const code = (text) => element('code', {}, text);
export const note = (text) => element('p', { className: 'note' }, text);
export const badge = (text, tone = '') => element('span', { className: `badge ${tone}` }, text);
export const card = (title, ...content) =>
  element('section', { className: 'card' }, title && element('h2', {}, title), ...content);
export const pair = (...cards) => element('div', { className: 'pair' }, cards);

export const heading = (title, subtitle, controls) =>
  element('div', { className: 'title' }, element('div', {}, element('h1', {}, title), note(subtitle)), controls);

export const choices = (page, options, chosen) =>
  element('div', { className: 'choices' }, options.map((option) =>
    element('a', { href: address(page, option), ariaCurrent: option === chosen ? 'true' : null }, option)));

/** Each figure is [label, value, remark]. */
export const tiles = (...figures) =>
  element('div', { className: 'tiles' }, figures.map(([label, value, remark]) =>
    card(null, note(label), element('strong', {}, value), element('small', {}, remark))));

export const facts = (entries) =>
  element('dl', {}, entries.map(([name, value]) => element('div', {}, element('dt', {}, name), element('dd', {}, value))));

/** Each column is [title, a function from a row to the cell's content, the cell's class]. */
export function list(rows, whenEmpty, ...columns) {
  if (rows.length === 0) return note(whenEmpty);
  const line = (tag, content) =>
    element('tr', {}, columns.map((column) => element(tag, { className: column[2] ?? '' }, content(column))));
  return element('table', { className: 'list' },
    element('thead', {}, line('th', ([title]) => title)),
    element('tbody', {}, rows.map((row) => line('td', ([, cell]) => cell(row)))));
}

/** A small bar for a share from 0 to 1, beside its text. */
export const meter = (share, text) => element('span', { className: 'meter' }, element('progress', { value: share }), text);

/** A chart of stacked bars. Each series is [label, colour, values], from the top down. */
export function barChart({ x, xLabel, overTime, format, height = 220 }, ...series) {
  const axis = { stroke: '#7c8da3', font: '12px Inter, system-ui, sans-serif', ticks: { show: false } };
  const wholeSteps = Array.from({ length: 48 }, (_, i) => [1, 2, 5][i % 3] * 10 ** Math.floor(i / 3));
  const margin = x.length > 1 ? (x[1] - x[0]) / 2 : 0.5;
  const options = {
    height,
    cursor: { y: false, drag: { x: false }, points: { show: false } },
    scales: {
      x: { time: overTime, range: () => [x[0] - margin, x.at(-1) + margin] },
      y: { range: (_plot, _min, max) => [0, Math.max(max, 1) * 1.08] },
    },
    axes: [
      { ...axis, size: 30, grid: { show: false }, ...(overTime ? { values: '{HH}:{mm}', space: 70 } : { incrs: wholeSteps }) },
      { ...axis, size: 66, space: 24, incrs: wholeSteps, grid: { stroke: '#7c8da330', width: 1 }, values: (_plot, ticks) => ticks.map(format) },
    ],
    series: [
      { label: xLabel, ...(overTime && { value: '{HH}:{mm}:{ss}' }) },
      ...series.map(([label, fill, values]) => ({
        label, fill, width: 0, points: { show: false }, paths: uPlot.paths.bars({ size: [0.8, 80] }),
        value: (_plot, _top, _series, i) => (i === null ? '' : format(values[i])),
      })),
    ],
  };
  const tops = series.map((_, level) => x.map((_x, i) => series.slice(level).reduce((top, [, , values]) => top + values[i], 0)));
  const box = element('div', { className: 'chart' });
  box.style.height = `${height + LEGEND_HEIGHT}px`;
  let plot;
  const sizes = new ResizeObserver(() => {
    plot?.destroy();
    if (box.isConnected) {
      plot = new uPlot({ ...options, width: box.clientWidth }, [x, ...tops], box);
    } else {
      sizes.disconnect();
    }
  });
  sizes.observe(box);
  return box;
}
