// Lists the stages in the JSON of system.plans: when each ran, and what it waited for.
import { count, duration, list } from './widgets.js';

const CAUSES = {
  unsent: 'got its task late',
  input: 'waited for its input',
  queue: 'waited for a core',
  cpu: 'computed for longer',
  stalled: 'was stalled by its machine',
  disk: 'waited for its disk',
  copy: 'waited for its copies',
  call: 'was slow to answer',
};

const span = (title, field) => [title, (stage) => duration(stage[field]), 'number'];

function lastOf({ running, last_worker: worker, last_task: task, last_cause: cause, last_cause_ms: ms }) {
  if (running) return `Has waited for task ${task} on ${worker} for ${duration(ms)}`;
  return cause ? `${worker} ${CAUSES[cause]}, by ${duration(ms)}` : '';
}

export const stageList = (stages) =>
  list(stages, 'No stage has started.',
    ['Stage', (stage) => `${stage.stage}: ${stage.kind}`],
    span('Started at', 'started_ms'),
    ['Workers done', (stage) => count(stage.workers), 'number'],
    ['Tasks done', (stage) => count(stage.tasks), 'number'],
    span('Processor time', 'tasks_cpu_ms'), span('Half done', 'half_ms'), span('90% done', 'most_ms'), span('Took', 'last_ms'),
    ['The last worker', lastOf, 'wide']);
