// Shows a night of `stowage run` as its graph. The command leaves that in system.jobs, as NightGraphNotes describes.
import { query } from './api.js';
import { badge, card, count, dateOf, duration, element, heading, link, list, note, tiles, time } from './widgets.js';

const [WIDTH, HEIGHT, GAP_X, GAP_Y] = [190, 70, 44, 14];
const MOST_DRAWN = 300;
const KEYS_AT_ONCE = 500;
const SILENCE_MS = 60_000;
const LAST_PART = /^(.*)\/graph\/[0-9a-f]{8}\/0$/s;
const TONES = { done: 'good', running: 'busy', queued: 'warn', stale: 'warn', unknown: 'warn', failed: 'bad', cancelled: 'bad' };
const BLOCKING = new Set(['failed', 'cancelled', 'skipped', 'stale', 'unknown']);

const clock = (ms) => time(new Date(ms).toISOString().slice(0, 19));
const isOpen = (job) => job.state !== 'done' && !BLOCKING.has(job.state);
const greatest = (items, value) => items.reduce((most, item) => (most && value(most) >= value(item) ? most : item), undefined);

/** The latest run of each named night of the last two days. */
export async function nightList() {
  const since = new Date(Date.now() - 2 * 86_400_000).toISOString().slice(0, 19).replace('T', ' ');
  const runs = await query(`SELECT id, job_key, user_name, submitted_at FROM system.jobs
    WHERE submitted_at >= TIMESTAMP '${since}' AND job_key LIKE '%/graph/________/0' ORDER BY id DESC LIMIT 1000`);
  const nameOf = (run) => LAST_PART.exec(run.job_key)?.[1];
  const byNight = Map.groupBy(runs.filter(nameOf), (run) => JSON.stringify([run.user_name, nameOf(run)]));
  return [
    heading('Runs', 'The nights that were run with stowage run --night in the last two days'),
    card(null, list([...byNight.values()], 'There are none that you may see.',
      ['Night', ([run]) => element('a', { href: `#run/${run.id}` }, nameOf(run))],
      ['User', ([run]) => run.user_name],
      ['Last started', ([run]) => time(run.submitted_at)],
      ['Runs', (all) => count(all.length), 'number'])),
  ];
}

async function graphOf(run) {
  const parts = await query('SELECT job_key, sql_text FROM system.jobs WHERE user_name = $1 AND id <= $2 AND submitted_at >= $3 AND left(job_key, length($4)) = $4',
    run.user_name, run.id, new Date(dateOf(run.submitted_at) - 3_600_000).toISOString().slice(0, 19), run.job_key.slice(0, -1));
  const number = (part) => Number(part.job_key.split('/').at(-1));
  const text = parts.sort((a, b) => number(a) - number(b)).map((part) => part.sql_text.split("'")[1]).join('');
  const compressed = new Blob([Uint8Array.from(atob(text), (letter) => letter.charCodeAt(0))]);
  return new Response(compressed.stream().pipeThrough(new DecompressionStream('gzip'))).json();
}

/** The notes that a run has left about its jobs, by position, and the id at which the night's next run begins. */
async function eventsOf(run, name) {
  const notes = await query('SELECT id, job_key, sql_text, submitted_at FROM system.jobs WHERE user_name = $1 AND id > $2 AND left(job_key, length($3)) = $3 ORDER BY id',
    run.user_name, run.id, `${name}/graph/`);
  const events = new Map();
  for (const each of notes.filter((own) => own.job_key.startsWith(`${run.job_key.slice(0, -1)}job-`))) {
    const [, state, ms, detail] = /'(\w+) (\d+) ?(.*?)'?$/s.exec(each.sql_text) ?? [];
    events.set(Number(each.job_key.split('-').at(-2)), { state, ms: Number(ms), detail: detail?.replaceAll("''", "'"), at: dateOf(each.submitted_at).getTime() });
  }
  return { events, nextRun: notes.find((each) => LAST_PART.test(each.job_key))?.id ?? Infinity };
}

/** The latest row of system.jobs under each key, before a later run. */
async function rowsOf(jobs, user, nextRun) {
  const rows = new Map();
  for (let from = 0; from < jobs.length; from += KEYS_AT_ONCE) {
    const keys = jobs.slice(from, from + KEYS_AT_ONCE).map((job) => job.key);
    const found = await query(`SELECT id, job_key, state, error, submitted_at, queued_ms, planning_ms, running_ms FROM system.jobs
      WHERE user_name = $1 AND job_key IN (${keys.map((_, i) => `$${i + 2}`)}) ORDER BY id`, user, ...keys);
    found.filter((row) => row.id < nextRun).forEach((row) => rows.set(row.job_key, row));
  }
  return rows;
}

/** Gives each job its state, its time, and the longest chain that leads to it. Each comes after those that it waits for. */
function assess(planned, rows, events, isLatest) {
  const jobs = [];
  for (const each of planned) {
    const row = rows.get(each.key);
    const noted = events.get(jobs.length);
    const event = noted?.state === 'running' && (row || !isLatest) ? undefined : noted;
    const sent = row?.state === 'cancelled' ? row.state : event?.state ?? row?.state ?? 'waiting';
    const state = each.needs.some((need) => BLOCKING.has(jobs[need].state)) ? 'skipped' : each.action === 'STALE' ? 'stale' : sent;
    const why = state === 'skipped' ? 'a job that must come before it is not done' : row?.error ?? (BLOCKING.has(event?.state) ? event.detail : each.reason);
    const job = { ...each, row, state, why, after: each.after.map((other) => jobs[other]) };
    const spent = event?.state === 'running' ? Math.max(0, Date.now() - event.at) : event?.ms ?? (row ? row.planning_ms + row.running_ms : 0);
    job.ms = isOpen(job) ? Math.max(each.ms, spent) : spent;
    job.runs = each.action === 'RUN' || each.action === 'RERUN';
    job.end = event?.at ?? (row && job.runs ? dateOf(row.submitted_at).getTime() + row.queued_ms + spent : 0);
    job.previous = greatest(job.after, (other) => other.chain);
    job.chain = (job.previous?.chain ?? 0) + (job.runs ? Math.max(job.ms, 1) : 1e-6 * job.ms);
    job.left = job.ms - spent;
    job.chainLeft = (greatest(job.after, (other) => other.chainLeft)?.chainLeft ?? 0) + job.left;
    jobs.push(job);
  }
  return jobs;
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
    element('div', { className: `operator ${critical.has(job) ? 'kept' : ''}`, title: `${job.title}\n${job.why}` },
      element(job.row ? 'a' : 'span', { className: 'name', ...(job.row && { href: `#job/${job.row.id}` }) }, job.title.replace(/ \([^(]*\)$/, '')),
      element('div', {}, badge(job.state, TONES[job.state]), ' ', element('small', {}, timeOf(job)))),
    { left: places.get(job).x, top: places.get(job).y, width: WIDTH, height: HEIGHT }));
  return element('div', { className: 'plan' }, sized(element('div', {}, edges.node(), boxes), { width, height }));
}

const timeOf = (job) => (job.state === 'skipped' ? '' : `${isOpen(job) ? 'about ' : ''}${duration(job.ms)}${job.runs ? '' : ', earlier'}`);

const jobList = (jobs, whenEmpty) =>
  list(jobs.slice(0, MOST_DRAWN), whenEmpty,
    ['Job', (job) => job.row && link('job', job.row.id)],
    ['Writes', (job) => job.title],
    ['State', (job) => badge(job.state, TONES[job.state])],
    ['Why', (job) => job.why],
    ['Time', timeOf, 'number']);

export async function nightGraph(id) {
  const [run] = await query('SELECT id, job_key, user_name, submitted_at, priority, deadline FROM system.jobs WHERE id = $1', id);
  const name = LAST_PART.exec(run?.job_key)?.[1];
  if (name === undefined) return [heading(`Run ${id}`, 'There is no such run, or you may not see it.')];
  const graph = await graphOf(run);
  const { events, nextRun } = await eventsOf(run, name);
  const jobs = assess(graph.jobs, await rowsOf(graph.jobs, run.user_name, nextRun), events, nextRun === Infinity);
  const path = [];
  for (let job = greatest(jobs, (each) => each.chain); job; job = job.previous) path.unshift(job);
  const open = jobs.filter(isOpen);
  const start = dateOf(run.submitted_at).getTime();
  const lastSeen = Math.max(start, greatest(jobs, (job) => job.end)?.end ?? 0);
  const hasStopped = open.length > 0 && open.every((job) => job.state === 'waiting') && Date.now() - lastSeen > SILENCE_MS;
  // It can end neither before its longest chain, nor before its connections have done all the work.
  const left = Math.max(greatest(open, (job) => job.chainLeft)?.chainLeft ?? 0, open.reduce((sum, job) => sum + job.left, 0) / graph.concurrency);
  const end = open.length === 0 || hasStopped ? lastSeen : Date.now() + left;
  const deadline = run.deadline && dateOf(run.deadline).getTime();
  const blocked = jobs.filter((job) => BLOCKING.has(job.state));
  const verdict = hasStopped || blocked.length > 0 ? 'not all jobs will be done' : end > deadline ? `late by ${duration(Math.round(end - deadline))}` : 'in time';
  return [
    heading(name, `Run by ${run.user_name} with ${run.priority} priority, from ${time(run.submitted_at)}`),
    tiles(
      ['Done', `${count(jobs.length - open.length - blocked.length)} of ${count(jobs.length)}`, `and ${count(blocked.length)} failed, stale or skipped`],
      hasStopped ? ['Stopped', clock(end), 'its command has sent nothing since']
        : open.length > 0 ? ['Expected end', clock(end), `in ${duration(Math.round(left))}, by the last run's times`]
          : ['Ended', clock(end), `after ${duration(end - start)}`],
      ['Critical path', duration(Math.round(path.at(-1)?.chain ?? 0)), `through ${count(path.length)} jobs`],
      ['Deadline', deadline ? clock(deadline) : 'None', deadline ? verdict : '']),
    card('Graph, with the critical path in orange', await draw(jobs.length > MOST_DRAWN ? path.slice(0, MOST_DRAWN) : jobs, new Set(path)),
      jobs.length > MOST_DRAWN && note('Of so many jobs, only the critical path is drawn.')),
    card('Failed, stale and skipped', jobList(blocked, 'There are none.')),
    // The class tells the console to stop refreshing.
    element('div', { className: open.length > 0 ? '' : 'final' }, card('Jobs of the critical path', jobList(path, 'The night has no jobs.'))),
  ];
}
