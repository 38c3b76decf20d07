// The console's pages. Each reads system tables as the logged-in user, and returns the elements to show.
// Queries only filter, sort and limit, which a coordinator does by itself. So the pages work while every worker is busy or down.
import { query } from './api.js';
import { nightGraph, nightList } from './nights.js';
import { planGraph } from './plan.js';
import { stageList } from './stages.js';
import {
  badge, barChart, bytes, card, choices, code, count, dateOf, duration, element, facts, heading, link, list, meter, note,
  pair, tiles, time,
} from './widgets.js';

const [TEAL, GREY, ORANGE, RED, BLUE, FAINT] = ['#14a39a', '#aab7c7', '#e8913a', '#dd5560', '#4a86e0', '#aab7c740'];
const TONES = { done: 'good', up: 'good', running: 'busy', queued: 'warn', joining: 'warn', failed: 'bad', refused: 'bad', down: 'bad' };
const PERIOD_SECONDS = { '15 minutes': 900, '1 hour': 3600, '12 hours': 43_200 };
const BARS = 60;
const MAX_JOBS = 100;
const MAX_ROWS = 1000;
// How much of a statement the catalog keeps, at first and later.
const KEPT_CHARS = [4096, 120];
const UNFINISHED = "state IN ('queued', 'running')";

const sum = (rows, column) => rows.reduce((total, row) => total + row[column], 0);
const percent = (part, whole) => `${whole > 0 ? Math.floor((100 * part) / whole) : 0}%`;
const mean = (rows, column) => (rows.length > 0 ? sum(rows, column) / rows.length : 0);
const perSecond = (n) => `${bytes(n)}/s`;
const stateOf = ({ state }) => badge(state, TONES[state]);
const copies = (wanted) => [
  'Copies',
  (row) => row.row_count > 0 && badge(row.min_copies, row.min_copies >= wanted ? 'good' : row.min_copies > 1 ? 'warn' : 'bad'),
  'number',
];
const isUnfinished = ({ state }) => state === 'queued' || state === 'running';
const figure = (title, column, format) => [title, (row) => format(row[column]), 'number'];
const statementOf = ({ sql_text: sql }) => code(sql.length > 200 ? `${sql.slice(0, 200)}…` : sql);
const cutOff = (rows) => rows.length === MAX_ROWS && note(`Only the first ${count(MAX_ROWS)} are shown.`);

function cancelButton(job, act) {
  const onclick = () => confirm(`Cancel job ${job.id} of ${job.user_name}?`) && act(() => query(`CANCEL JOB ${job.id}`));
  return isUnfinished(job) && element('button', { className: 'cancel', value: job.id, onclick }, 'Cancel');
}

const jobsWhere = (condition, order, ...parameters) =>
  query(`SELECT id, state, user_name, sql_text, submitted_at, queued_ms, running_ms, shuffled_bytes, naive_bytes,
           scanned_rows, percent_done, waiting_for, pool, cpu_ms
         FROM system.jobs WHERE ${condition} ORDER BY id ${order} LIMIT ${MAX_JOBS}`, ...parameters);

function jobList(jobs, whenEmpty, act) {
  // A job's figures are complete only once it is done.
  const onceDone = (title, value) => [title, (job) => (job.state === 'done' && job.cpu_ms !== null ? value(job) : '–'), 'number'];
  return list(jobs, whenEmpty,
    ['Job', (job) => link('job', job.id)],
    ['State', stateOf],
    ['User', (job) => job.user_name],
    ['Statement', (job) => statementOf(job), 'wide'],
    figure('Submitted', 'submitted_at', time),
    onceDone('Ran for', (job) => duration(job.running_ms)),
    onceDone('Processor', (job) => duration(job.cpu_ms)),
    onceDone('Shuffled', (job) => bytes(job.shuffled_bytes)),
    onceDone('Saved', (job) => bytes(job.naive_bytes - job.shuffled_bytes)),
    ['', (job) => cancelButton(job, act), 'number']);
}

function progressOf(job) {
  if (job.waiting_for !== null) return `Waiting for ${job.waiting_for}`;
  return job.scanned_rows === null ? 'Running' : meter(job.percent_done / 100, `${job.percent_done}%, ${count(job.scanned_rows)} rows scanned`);
}

const queueList = (jobs, act) =>
  list(jobs, 'No job is running or waiting.',
    ['Job', (job) => link('job', job.id)],
    ['State', stateOf],
    ['User', (job) => job.user_name],
    ['Statement', (job) => statementOf(job), 'wide'],
    ['Pool', (job) => job.pool],
    ['Progress', progressOf],
    ['Time', (job) => duration(job.queued_ms + job.running_ms), 'number'],
    ['', (job) => cancelButton(job, act), 'number']);

async function night(chosen, act) {
  const period = Object.hasOwn(PERIOD_SECONDS, chosen) ? chosen : '1 hour';
  const step = PERIOD_SECONDS[period] / BARS;
  const first = Math.floor(Date.now() / 1000 / step) - BARS + 1;
  const since = new Date(first * step * 1000).toISOString().slice(0, 19).replace('T', ' ');
  const [submitted, open, unfinished, load, pools] = await Promise.all([
    query(`SELECT submitted_at, state, shuffled_bytes, naive_bytes, replica_bytes, pool, cpu_ms
           FROM system.jobs WHERE submitted_at >= TIMESTAMP '${since}'`),
    query(`SELECT state FROM system.jobs WHERE ${UNFINISHED}`),
    jobsWhere(UNFINISHED, 'ASC'),
    query(`SELECT * FROM system.load_history WHERE sampled_at >= TIMESTAMP '${since}'`),
    query('SELECT * FROM system.pools ORDER BY name'),
  ]);
  const inState = (...states) => submitted.filter((job) => states.includes(job.state));
  const [done, failed] = [inState('done'), inState('failed', 'refused')];
  const bars = Array.from({ length: BARS }, (_, i) => first + i);
  const perBar = (rows, total) => {
    const byBar = Map.groupBy(rows, (row) => Math.floor(dateOf(row.submitted_at ?? row.sampled_at) / 1000 / step));
    return bars.map((bar) => total(byBar.get(bar) ?? []));
  };
  const number = (rows) => rows.length;
  const shuffled = (rows) => sum(rows, 'shuffled_bytes');
  const saved = (rows) => sum(rows, 'naive_bytes') - shuffled(rows);
  const overTime = { x: bars.map((bar) => bar * step), xLabel: 'Time', overTime: true, height: 160 };
  const meanPerBar = (column) => perBar(load, (rows) => mean(rows, column));
  const now = load.at(-1);
  const ended = submitted.length - inState('queued', 'running').length;
  const queued = open.filter((job) => job.state === 'queued').length;
  return [
    heading('The night', `The jobs that you may see, submitted in the last ${period.replace(/^1 /, '')}`,
      choices('night', Object.keys(PERIOD_SECONDS), period)),
    card(`${count(ended)} of ${count(ended + open.length)} submitted jobs have ended`,
      element('progress', { max: Math.max(ended + open.length, 1), value: ended })),
    tiles(
      ['Done', count(done.length), `and ${count(inState('cancelled').length)} cancelled`],
      ['Running now', count(open.length - queued), `and ${count(queued)} in the queue`],
      ['Failed', count(failed.length), `${count(inState('refused').length)} of them refused`],
      ['Shuffled', bytes(shuffled(done)), `and ${bytes(sum(done, 'replica_bytes'))} of output copies`],
      ['Saved', bytes(saved(done)), `${percent(saved(done), sum(done, 'naive_bytes'))} of the naive plans' shuffles`]),
    pair(
      card('Jobs', barChart({ ...overTime, format: count },
        ['Unfinished or cancelled', GREY, perBar(inState('queued', 'running', 'cancelled'), number)],
        ['Failed', RED, perBar(failed, number)], ['Done', TEAL, perBar(done, number)])),
      card('Bytes shuffled and saved', barChart({ ...overTime, format: bytes },
        ['Saved', TEAL, perBar(done, saved)], ['Shuffled', ORANGE, perBar(done, shuffled)]))),
    pair(
      card(['Cores', now && element('small', {}, `${count(now.busy_cores)} of ${count(now.cores)} are busy`)],
        barChart({ ...overTime, format: count },
          ['Idle', FAINT, perBar(load, (rows) => Math.max(0, mean(rows, 'cores') - mean(rows, 'busy_cores')))],
          ['Running tasks', BLUE, meanPerBar('busy_cores')])),
      card(['Links', now && element('small', {}, `${perSecond(now.sent_bytes_per_second)}, and transfers wait ${percent(now.link_pressure, 1)} of the time`)],
        barChart({ ...overTime, format: perSecond }, ['Sent by all workers', ORANGE, meanPerBar('sent_bytes_per_second')]))),
    card('Running and queued, oldest first', queueList(unfinished, act),
      open.length > MAX_JOBS && note(`And ${count(open.length - MAX_JOBS)} more.`)),
    card('Pools', list(pools, 'There are no pools.',
      ['Pool', (pool) => pool.name],
      figure('Share', 'share', (share) => percent(share, sum(pools, 'share'))),
      figure('Processor time used', 'name', (name) => percent(sum(done.filter((job) => job.pool === name), 'cpu_ms'), sum(done, 'cpu_ms'))),
      figure('Running', 'running', count), figure('Queued', 'queued', count),
      figure('Most jobs', 'max_jobs', (most) => (most === null ? '–' : count(most))))),
  ];
}

async function jobs(chosen, act, before) {
  const states = ['all', 'queued', 'running', 'done', 'failed', 'refused', 'cancelled'];
  const state = states.includes(chosen) ? chosen : 'all';
  const older = /^\d{1,15}$/.test(before) ? `id < ${before}` : 'true';
  const found = await jobsWhere(state === 'all' ? older : `state = '${state}' AND ${older}`, 'DESC');
  return [
    heading('Jobs', 'Those that you may see, newest first', choices('jobs', states, state)),
    card(null, jobList(found, 'There are no such jobs.', act),
      found.length === MAX_JOBS && element('a', { href: `#jobs/${state}/${found.at(-1).id}`, className: 'more' }, 'Older jobs')),
  ];
}

const NO_PLAN = 'There is no plan to show. A job has one once it runs a query, and its coordinator must be up to show it. '
  + 'It is shown to the job\'s user and to superusers. A job that kept all the rows of its last run has run no query.';

function planTiles(job, plan) {
  const notes = plan.operators.flatMap((operator) => operator.notes);
  const tile = (label, subject) => {
    const number = (kept) => notes.filter((each) => each.subject === subject && each.kept === kept).length;
    return [label, `${number(false)} skipped`, `and ${number(true)} kept`];
  };
  return tiles(
    ['Ran for', duration(job.running_ms), `after ${duration(job.queued_ms)} in the queue`],
    ['Shuffled', bytes(plan.shuffled_bytes), `where naive would shuffle ${bytes(plan.naive_bytes)}`],
    tile('Exchanges', 'exchange'), tile('Sorts', 'sort'),
    ['Spilled', bytes(plan.spilled_bytes), `of ${count(plan.scanned_rows)} rows scanned`]);
}

async function job(id, act) {
  const [found] = await query('SELECT * FROM system.jobs WHERE id = $1', id);
  // It is read second, so that a job that has ended is shown with its final plan.
  const [stored] = await query('SELECT plan FROM system.plans WHERE job_id = $1', id);
  if (!found) return [heading(`Job ${id}`, 'There is no such job, or you may not see it.')];
  const { sql_text: sql, error, state, id: _, percent_done: _percent, waiting_for: _reason, ...columns } = found;
  const plan = stored && JSON.parse(stored.plan);
  const formatted = (name, value) => {
    if (name === 'target') return link('table', value);
    if (name === 'submitted_at') return time(value);
    if (name.endsWith('_bytes')) return bytes(value);
    if (name.endsWith('_ms')) return duration(value);
    return typeof value === 'number' ? count(value) : value;
  };
  const known = Object.entries(columns).filter(([, value]) => value !== null && value !== '');
  return [
    heading([`Job ${id} `, stateOf(found)], `Submitted by ${found.user_name}`, cancelButton(found, act)),
    ...(isUnfinished(found) ? [card('Progress', progressOf(found))] : []),
    ...(error ? [card('Error', element('pre', {}, error))] : []),
    card('Statement', element('pre', {}, sql),
      KEPT_CHARS.includes(sql.length) && note(`Anything after the first ${count(sql.length)} characters was not kept.`)),
    ...(plan ? [planTiles(found, plan)] : []),
    ...(plan?.stages ? [card('Stages', stageList(plan.stages))] : []),
    card('Plan', plan ? await planGraph(plan) : note(NO_PLAN)),
    // The class tells the console to stop refreshing. A write that is done may still be rolled back.
    element('div', { className: isUnfinished(found) || (state === 'done' && found.target !== null) ? '' : 'final' },
      card('Its row in system.jobs', facts(known.map(([name, value]) => [name, formatted(name, value)])))),
  ];
}

const layoutList = (layouts) =>
  list(layouts, 'There are no second layouts.',
    ['Table', (layout) => link('table', layout.table_name)],
    ['Name', (layout) => [layout.name, ' ', layout.automatic === 't' && badge('automatic', 'busy')]],
    ['Layout', (layout) => code(layout.layout), 'wide'],
    ['Columns', (layout) => layout.columns],
    figure('Size', 'bytes', bytes), figure('Rows behind', 'rows_behind', count),
    figure('Reads', 'reads', count), figure('Saved', 'saved_bytes', bytes),
    copies(2));

async function tables() {
  const [found, layouts] = await Promise.all([
    query(`SELECT * FROM system.tables ORDER BY bytes DESC, name LIMIT ${MAX_ROWS}`),
    query(`SELECT * FROM system.layouts ORDER BY saved_bytes DESC LIMIT ${MAX_ROWS}`),
  ]);
  return [
    heading('Tables', 'Those that you own or have a privilege on, largest first'),
    card(null, list(found, 'There are no tables that you may see.',
      ['Table', (row) => link('table', row.name)],
      ['Owner', (row) => row.owner],
      ['Layout', (row) => code(row.layout), 'wide'],
      figure('Partitions', 'partitions', count), figure('Rows', 'row_count', count),
      figure('Size', 'bytes', bytes), figure('Files', 'files', count),
      copies(3)), cutOff(found)),
    card('Second layouts', layoutList(layouts), cutOff(layouts)),
  ];
}

/** A job's target is only a name, so the writers come from the history of the table's id. */
async function writersOf(named) {
  const current = named.find((row) => row.ended_at === null);
  if (!current) return [];
  const versions = await query(`SELECT job_id FROM system.table_history WHERE table_id = $1 AND job_id IS NOT NULL
                                ORDER BY job_id DESC LIMIT ${MAX_JOBS}`, current.table_id)
    // The history of all names may be more than one query may read.
    .catch(() => named.filter((row) => row.table_id === current.table_id && row.job_id !== null));
  return versions.length > 0 ? jobsWhere(`id IN (${versions.map((row) => row.job_id)})`, 'DESC') : [];
}

async function table(name, act) {
  const [[found], partitions, layouts, unfinished, versions] = await Promise.all([
    query('SELECT * FROM system.tables WHERE name = $1', name),
    query(`SELECT * FROM system.partitions WHERE table_name = $1 ORDER BY partition_index LIMIT ${MAX_ROWS}`, name),
    query('SELECT * FROM system.layouts WHERE table_name = $1', name),
    jobsWhere(`target = $1 AND ${UNFINISHED}`, 'DESC', name),
    query(`SELECT * FROM system.table_history WHERE name = $1 ORDER BY published_at DESC LIMIT ${MAX_ROWS}`, name),
  ]);
  const history = card('History', list(versions, 'None that you may see.',
    ['Version', (row) => String(row.version)],
    ['Published', (row) => time(row.published_at)],
    ['Job', (row) => row.job_id && link('job', row.job_id)],
    ['Kept until', (row) => (row.kept_until ? time(row.kept_until) : badge('current', 'good'))],
    figure('Rows', 'row_count', count), figure('Size', 'bytes', bytes)), cutOff(versions));
  if (!found && versions.length > 0) return [heading(name, 'It has been dropped or renamed.'), history];
  if (!found) return [heading(name, 'There is no such table, or you may not see it.')];
  const writers = [...unfinished, ...await writersOf(versions)];
  const column = (key) => partitions.map((partition) => partition[key]);
  return [
    heading(name, `Owned by ${found.owner}`),
    tiles(
      ['Rows', count(found.row_count), `in ${count(found.partitions)} partitions`],
      ['Size', bytes(found.bytes), `in ${count(found.files)} files`],
      ['Fewest copies of a file', count(found.min_copies), `${bytes(found.pending_copy_bytes)} still to copy`]),
    card(`Layout, version ${found.layout_version}`, element('pre', {}, found.layout)),
    card('Partition sizes', barChart({ x: column('partition_index'), xLabel: 'Partition', overTime: false, format: bytes },
      ['Size', TEAL, column('bytes')]), cutOff(partitions)),
    card('Second layouts', layoutList(layouts)),
    history,
    card(['Jobs that wrote it', element('small', {}, 'as far as its history goes')], jobList(writers, 'None that you may see.', act)),
    card('Partitions', list(partitions, 'It has no files yet.',
      ['Partition', (partition) => partition.partition_index],
      ['Machines with a copy', (partition) => partition.machines.replaceAll(',', ', ')],
      figure('Rows', 'row_count', count), figure('Size', 'bytes', bytes))),
  ];
}

async function advice() {
  const found = await query('SELECT * FROM system.advice ORDER BY rank');
  return [
    heading('Advice', 'The changes of layout that would have saved recent jobs the most bytes. Nothing is changed until you run one.'),
    card(null, list(found, 'No change of layout would pay for itself on the recent jobs.',
      ['Table', (row) => link('table', row.table_name)],
      ['Statement', (row) => code(row.statement)],
      figure('Net gain', 'net_bytes', bytes), figure('Saves', 'saved_bytes', bytes), figure('Adds', 'added_bytes', bytes),
      figure('Costs once', 'cost_bytes', bytes), figure('Jobs helped', 'jobs_helped', count), figure('Jobs hurt', 'jobs_hurt', count))),
  ];
}

async function nodes() {
  const [found, pending, loads, repairs] = await Promise.all([
    query("SELECT * FROM system.nodes ORDER BY state = 'up', health_cause IS NULL, role, name LIMIT 10000"),
    query('SELECT pending_copy_bytes FROM system.tables'),
    query('SELECT * FROM system.worker_load'),
    query(`SELECT * FROM system.repairs ORDER BY urgent DESC, running_ms DESC LIMIT ${MAX_ROWS}`),
  ]);
  const loadByName = new Map(loads.map((load) => [load.name, load]));
  const ofLoad = (title, cell) => [title, (node) => (loadByName.has(node.name) ? cell(loadByName.get(node.name)) : '–')];
  const nodeState = (node) => {
    const error = loadByName.get(node.name)?.disk_error;
    if (error) return badge(`cannot write: ${error}`, 'bad');
    return node.health_cause ? badge(`${node.health}: ${node.health_cause}`, node.health === 'dead' ? 'bad' : 'warn') : stateOf(node);
  };
  const roleTile = (label, role) => {
    const all = found.filter((node) => node.role === role);
    return [label, `${all.filter((node) => node.state === 'up').length} of ${all.length}`, 'are up'];
  };
  return [
    heading('Nodes', 'Those that are not up, or not well, come first'),
    tiles(roleTile('Workers', 'worker'), roleTile('Coordinators', 'coordinator'), roleTile('Catalog members', 'catalog'),
      ['Still to copy', bytes(sum(pending, 'pending_copy_bytes')), 'of the tables that you may see']),
    card('Repairs under way', list(repairs, 'No file is being copied to repair or move it.',
      ['From', (repair) => repair.source], ['To', (repair) => repair.target],
      ['Priority', (repair) => (repair.urgent === 't' ? badge('urgent', 'bad') : badge('spare capacity'))],
      figure('Files', 'files', count), figure('Size', 'bytes', bytes), figure('Time', 'running_ms', duration)), cutOff(repairs)),
    card('All nodes', list(found, '',
      ['Node', (node) => node.name], ['State', nodeState], ['Role', (node) => node.role], ['Machine', (node) => node.machine],
      ['Rack', (node) => node.rack || '–'], ['Address', (node) => code(node.address)], ['Build', (node) => code(node.build)],
      ofLoad('Busy cores', (load) => meter(load.busy_cores / load.cores, `${load.busy_cores} of ${load.cores}`)),
      [...ofLoad('Speed', (load) => `${Math.round(100 * load.speed)}%`), 'number'],
      ofLoad('Link is full', (load) => meter(load.link_pressure, percent(load.link_pressure, 1))),
      [...ofLoad('Sends', (load) => perSecond(load.sent_bytes_per_second)), 'number'],
      figure('Memory', 'memory_bytes', (n) => (n ? bytes(n) : '–')))),
  ];
}

// Advice and the list of runs may take seconds, so they are read only when they are opened.
export const pages = {
  night: { render: night, section: '#night', refreshes: true },
  runs: { render: nightList, section: '#runs', refreshes: false },
  run: { render: nightGraph, section: '#runs', refreshes: true },
  jobs: { render: jobs, section: '#jobs', refreshes: true },
  job: { render: job, section: '#jobs', refreshes: true },
  tables: { render: tables, section: '#tables', refreshes: true },
  table: { render: table, section: '#tables', refreshes: true },
  advice: { render: advice, section: '#advice', refreshes: false },
  nodes: { render: nodes, section: '#nodes', refreshes: true },
};
