// Shows a night of `stowage run` as its graph. All of it comes from system.nights and system.night_steps.
import { query } from './api.js';
import { badge, card, count, dateOf, duration, element, heading, link, list, note, tiles, time } from './widgets.js';

const [WIDTH, HEIGHT, GAP_X, GAP_Y] = [190, 70, 44, 14];
const MOST_DRAWN = 300;
const TONES = { done: 'good', running: 'busy', stale: 'warn', unknown: 'warn', stopped: 'warn', failed: 'bad' };
const BLOCKING = new Set(['failed', 'skipped', 'stale', 'unknown']);

const clock = (ms) => time(new Date(ms).toISOString().slice(0, 19));
const isOpen = (job) => job.state !== 'done' && !BLOCKING.has(job.state);
const greatest = (items, value) => items.reduce((most, item) => (most && value(most) >= value(item) ? most : item), undefined);

const millisOf = (timestamp) => dateOf(timestamp).getTime();

/** The nights that have run in the last two days. */
export async function nightList() {
  const since = new Date(Date.now() - 2 * 86_400_000).toISOString().slice(0, 19).replace('T', ' ');
  const nights = await query(`SELECT * FROM system.nights WHERE seen_at >= TIMESTAMP '${since}' ORDER BY started_at DESC LIMIT 1000`);
  return [
    heading('Runs', 'The nights that stowage run has worked on in the last two days'),
    card(null, list(nights, 'There are none that you may see.',
      ['Night', (night) => element('a', { href: `#run/${night.id}` }, night.name)],
      ['User', (night) => night.user_name],
      ['State', (night) => badge(night.state, TONES[night.state])],
      ['Last started', (night) => time(night.started_at)],
      ['Runs', (night) => count(night.runs), 'number'])),
  ];
}

/** Gives each job its time, and the longest chain that leads to it. Each comes after those that it waits for. */
function assess(steps, night) {
  const jobs = new Map();
  for (const step of steps) {
    const job = { ...step, after: step.waits_for.split(', ').filter(Boolean).map((other) => jobs.get(Number(other))).filter(Boolean) };
    const spent = job.state === 'running' ? Math.max(0, Date.now() - millisOf(job.started_at)) : job.state === 'waiting' ? 0 : job.running_ms;
    job.ms = isOpen(job) ? Math.max(job.expected_ms ?? 0, spent) : spent;
    job.isEarlier = job.state === 'done' && (job.started_at === null || millisOf(job.started_at) < millisOf(night.started_at));
    job.previous = greatest(job.after, (other) => other.chain);
    job.chain = (job.previous?.chain ?? 0) + (job.isEarlier ? 1e-6 * job.ms : Math.max(job.ms, 1));
    job.left = job.ms - spent;
    job.chainLeft = (greatest(job.after, (other) => other.chainLeft)?.chainLeft ?? 0) + job.left;
    jobs.set(step.step, job);
  }
  return [...jobs.values()];
}

/** Each job stands in the column after the last that it waits for, and the critical path runs along the top. */
async function draw(jobs, critical) {
  await import('./d3.js');
  const { d3 } = globalThis;
  const places = new Map();
  const drawnBefore = (job) => job.after.filter((other) => places.has(other));
  jobs.forEach((job) => places.set(job, { column: 1 + Math.max(-1, ...drawnBefore(job).map((other) => places.get(other).column)) }));
  const heights = [];
  for (const job of new Set([...critical, ...jobs].filter((each) => places.has(each)))) {
    const place = places.get(job);
    heights[place.column] = (heights[place.column] ?? 0) + 1;
    Object.assign(place, { x: place.column * (WIDTH + GAP_X), y: (heights[place.column] - 1) * (HEIGHT + GAP_Y) });
  }
  const [width, height] = [heights.length * (WIDTH + GAP_X), Math.max(0, ...heights) * (HEIGHT + GAP_Y)];
  const edges = d3.create('svg').attr('width', width).attr('height', height);
  const middle = (job, x) => [places.get(job).x + x, places.get(job).y + HEIGHT / 2];
  edges.selectAll('path').data(jobs.flatMap((to) => drawnBefore(to).map((from) => ({ from, to })))).join('path')
    .attr('class', ({ from, to }) => (critical.has(to) && to.previous === from ? 'moved' : null))
    .attr('stroke-width', 2)
    .attr('d', ({ from, to }) => d3.linkHorizontal()({ source: middle(from, WIDTH), target: middle(to, 0) }))
    .filter('.moved').raise();
  const sized = (node, sizes) => {
    Object.entries(sizes).forEach(([name, pixels]) => node.style.setProperty(name, `${pixels}px`));
    return node;
  };
  const boxes = jobs.map((job) => sized(
    element('div', { className: `operator ${critical.has(job) ? 'kept' : ''}`, title: `${job.title}\n${job.reason}` },
      element(job.job_id ? 'a' : 'span', { className: 'name', ...(job.job_id && { href: `#job/${job.job_id}` }) }, job.title.replace(/ \([^(]*\)$/, '')),
      element('div', {}, badge(job.state, TONES[job.state]), ' ', element('small', {}, timeOf(job)))),
    { left: places.get(job).x, top: places.get(job).y, width: WIDTH, height: HEIGHT }));
  return element('div', { className: 'plan' }, sized(element('div', {}, edges.node(), boxes), { width, height }));
}

const timeOf = (job) => (job.state === 'skipped' || (job.state === 'waiting' && !job.ms) ? ''
  : `${isOpen(job) ? 'about ' : ''}${duration(job.ms)}${job.isEarlier ? ', earlier' : ''}`);

const jobList = (jobs, whenEmpty) => list(jobs.slice(0, MOST_DRAWN), whenEmpty,
  ['Job', (job) => job.job_id && link('job', job.job_id)],
  ['Writes', (job) => job.title],
  ['State', (job) => badge(job.state, TONES[job.state])],
  ['Why', (job) => job.reason],
  ['Time', timeOf, 'number']);

/** When a running night will end. It can do so neither before its longest chain, nor before its connections have done all the work. */
function forecast(open, night) {
  if (open.some((job) => job.expected_ms === null)) return undefined;
  return Date.now() + Math.max(greatest(open, (job) => job.chainLeft)?.chainLeft ?? 0, open.reduce((sum, job) => sum + job.left, 0) / night.concurrency);
}

function endTile(night, end) {
  if (night.state === 'stopped') return ['Stopped', clock(end), 'its command has sent nothing since'];
  if (night.state !== 'running') return ['Ended', clock(end), `after ${duration(end - millisOf(night.started_at))}`];
  return end ? ['Expected end', clock(end), `in ${duration(Math.round(end - Date.now()))}, by an earlier run's times`]
    : ['Expected end', 'Unknown', 'no earlier run tells the times'];
}

export async function nightGraph(id) {
  const [night] = await query('SELECT * FROM system.nights WHERE id = $1', id);
  if (!night) return [heading(`Night ${id}`, 'There is no such night, or you may not see it.')];
  const jobs = assess(await query(`SELECT step, title, state, reason, job_id, started_at, running_ms, expected_ms, waits_for
    FROM system.night_steps WHERE night_id = $1 ORDER BY position`, id), night);
  const path = [];
  for (let job = greatest(jobs, (each) => each.chain); job; job = job.previous) path.unshift(job);
  const open = jobs.filter(isOpen);
  const blocked = jobs.filter((job) => BLOCKING.has(job.state));
  const end = night.state === 'running' ? forecast(open, night) : millisOf(night.seen_at);
  const deadline = night.deadline && millisOf(night.deadline);
  const lateBy = (end ?? Date.now()) - deadline;
  const verdict = night.state === 'stopped' || blocked.length > 0 ? 'not all jobs will be done'
    : lateBy > 0 ? `late by ${duration(Math.round(lateBy))}` : end ? 'in time' : 'not reached yet';
  return [
    heading(night.name, `Run by ${night.user_name} with ${night.priority} priority, from ${time(night.started_at)}`),
    tiles(
      ['Done', `${count(jobs.length - open.length - blocked.length)} of ${count(jobs.length)}`, `and ${count(blocked.length)} failed, stale or skipped`],
      endTile(night, end),
      ['Critical path', duration(Math.round(path.at(-1)?.chain ?? 0)), `through ${count(path.length)} jobs`],
      ['Deadline', deadline ? clock(deadline) : 'None', deadline ? verdict : '']),
    card('Graph, with the critical path in orange', await draw(jobs.length > MOST_DRAWN ? path.slice(0, MOST_DRAWN) : jobs, new Set(path)),
      jobs.length > MOST_DRAWN && note('Of so many jobs, only the critical path is drawn.')),
    card('Failed, stale and skipped', jobList(blocked, 'There are none.')),
    card('Jobs of the critical path', jobList(path, 'The night has no jobs.')),
  ];
}
