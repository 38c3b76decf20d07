// Draws the JSON of system.plans as a tree. D3 places the operators and draws the edges. Rows flow upwards.
import { badge, bytes, code, count, element, note } from './widgets.js';

const [NARROWEST_CARD, WIDEST_CARD, GAP_X, GAP_Y] = [380, 720, 24, 26];
const EXCHANGES = new Set(['Repartition', 'Broadcast', 'Gather', 'Align']);
const MOST_OPERATORS = 400;
const [NOTABLE_SKEW, NOTABLE_MISESTIMATE] = [2, 10];

const milliseconds = (ms) => (ms < 1000 ? `${Number(ms.toPrecision(2))} ms` : `${count(Number((ms / 1000).toPrecision(3)))} s`);

/**
 * A stage's output appears in full below its first reader, in place of the operator that reads it.
 * Any other reader stays a leaf.
 */
function toTree(plan) {
  const shown = new Set();
  const grow = (id) => {
    const operator = plan.operators[id];
    if (operator.name === 'MaterializedScan') {
      const [source] = operator.inputs;
      if (shown.has(source)) return { operator, children: [] };
      shown.add(source);
      return grow(source);
    }
    return { operator, children: operator.inputs.map(grow) };
  };
  return grow(plan.root);
}

function figures(operator, totalMs) {
  const { actual_rows: rows, estimated_rows: estimated, skew, tasks } = operator;
  if (rows === undefined) return [note(`Not finished. Estimated at ${count(estimated)} rows.`)];
  const error = Math.max(rows + 100, estimated + 100) / Math.min(rows + 100, estimated + 100);
  const cell = (value, label, notable, title = '') =>
    element('div', { className: notable ? 'notable' : '', title }, element('b', {}, value), element('small', {}, label));
  return [
    element('div', { className: 'figures' },
      cell(`${count(rows)} rows`, `estimated ${count(estimated)}`, error >= NOTABLE_MISESTIMATE),
      cell(milliseconds(operator.time_ms), `${Math.round((100 * operator.time_ms) / totalMs)}% of all time`, false,
        `The slowest task spent ${milliseconds(operator.slowest_task_ms)} here`),
      cell(`skew ${skew.toFixed(1)}`, `${count(tasks)} ${tasks === 1 ? 'task' : 'tasks'}`, skew >= NOTABLE_SKEW,
        `The largest task returned ${count(operator.largest_task_rows)} rows`),
      operator.spilled_bytes > 0 && cell(bytes(operator.spilled_bytes), 'spilled', true)),
    element('progress', { max: totalMs, value: operator.time_ms }),
  ];
}

function operatorCard(operator, totalMs) {
  const isExchange = EXCHANGES.has(operator.name);
  const tone = isExchange || operator.name === 'Sort' ? 'kept' : operator.notes.some(({ kept }) => !kept) ? 'skipped' : '';
  const moved = isExchange && operator.actual_bytes !== undefined ? `${bytes(operator.actual_bytes)} · ` : '';
  return element('div', { className: `operator ${tone}` },
    element('h3', {}, operator.name, element('small', {}, `${moved}${operator.stage === 'final' ? 'final stage' : `stage ${operator.stage}`}`)),
    operator.detail && element('div', { className: 'detail', title: `${operator.detail}\n{${operator.delivers}}` }, code(operator.detail)),
    figures(operator, totalMs),
    operator.notes.map(({ subject, kept, reason }) =>
      element('p', {}, badge(`${subject} ${kept ? 'kept' : 'skipped'}`, kept ? 'warn' : 'good'), ' ', reason)),
    operator.hints.map((hint) => element('p', {}, badge('hint', 'busy'), ' ', hint)));
}

/** Cards are as wide as the page allows, and differ in height, so they can be placed only once they are in the page. */
function place(d3, root, canvas) {
  const nodes = root.descendants();
  const columns = 1 + d3.max(nodes, (node) => node.x) - d3.min(nodes, (node) => node.x);
  const cardWidth = Math.max(NARROWEST_CARD, Math.min(WIDEST_CARD, Math.floor(canvas.clientWidth / columns) - GAP_X));
  for (const node of nodes) {
    node.x *= cardWidth + GAP_X;
    node.card.style.width = `${cardWidth}px`;
  }
  const heights = d3.rollup(nodes, (level) => d3.max(level, (node) => node.card.offsetHeight), (node) => node.depth);
  const tops = [0, ...d3.cumsum(heights.values(), (height) => height + GAP_Y)];
  const [left, right] = d3.extent(nodes, (node) => node.x);
  const [width, height] = [right - left + cardWidth, tops.at(-1) - GAP_Y];
  const centre = (node) => node.x - left + cardWidth / 2;
  Object.assign(canvas.style, { width: `${width}px`, height: `${height}px` });
  for (const node of nodes) Object.assign(node.card.style, { left: `${node.x - left}px`, top: `${tops[node.depth]}px` });
  const curve = d3.linkVertical()
    .source(({ source }) => [centre(source), tops[source.depth] + source.card.offsetHeight])
    .target(({ target }) => [centre(target), tops[target.depth]]);
  const rowsOf = ({ data: { operator } }) => operator.actual_rows ?? operator.estimated_rows;
  const thickness = d3.scaleSqrt([0, Math.max(1, d3.max(nodes, rowsOf))], [1.5, 9]);
  d3.select(canvas).insert('svg', ':first-child').attr('width', width).attr('height', height)
    .selectAll('path').data(root.links()).join('path')
    .attr('d', curve)
    .attr('class', ({ source }) => (EXCHANGES.has(source.data.operator.name) ? 'moved' : null))
    .attr('stroke-width', ({ target }) => thickness(rowsOf(target)));
  canvas.parentElement.scrollLeft = canvas.parentElement.dataset.scrolled ?? centre(root) - canvas.parentElement.clientWidth / 2;
}

export async function planGraph(plan) {
  if (plan.operators.length > MOST_OPERATORS) {
    return note(`Its ${count(plan.operators.length)} operators are too many to draw. Read them from system.plans.`);
  }
  // D3 is large, so only this page loads it. It is not a module, and defines a global.
  await import('./d3.js');
  const { d3 } = globalThis;
  const root = d3.tree().nodeSize([1, 1]).separation(() => 1)(d3.hierarchy(toTree(plan)));
  const totalMs = Math.max(0.001, d3.sum(plan.operators, (operator) => operator.time_ms));
  for (const node of root) node.card = operatorCard(node.data.operator, totalMs);
  const canvas = element('div', {}, root.descendants().map((node) => node.card));
  const box = element('div', { className: 'plan' }, canvas);
  const attached = new ResizeObserver(() => {
    attached.disconnect();
    place(d3, root, canvas);
  });
  attached.observe(box);
  return box;
}
