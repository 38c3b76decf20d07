// The console's client of the job API. The token is kept for this tab only, and is never sent by the browser itself.

export const currentUser = () => sessionStorage.getItem('user');

// A request may ask the coordinator to wait for 20 s.
const TIMEOUT_MS = 30_000;
const LOGOUT_TIMEOUT_MS = 3000;

export const logOut = () => call('DELETE', 'api/tokens', undefined, undefined, LOGOUT_TIMEOUT_MS).finally(() => sessionStorage.clear());

export async function logIn(user, password) {
  const credentials = btoa(String.fromCharCode(...new TextEncoder().encode(`${user}:${password}`)));
  const { token } = await call('POST', 'api/tokens', undefined, `Basic ${credentials}`);
  sessionStorage.setItem('token', token);
  sessionStorage.setItem('user', user);
}

/** Runs a statement, and returns its rows as objects. Numbers are converted, and may lose precision beyond 2^53. */
export async function query(sql, ...parameters) {
  let job = await call('POST', 'api/jobs?wait=20', { sql, parameters: parameters.map(String) });
  const path = `api/jobs/${job.handle}`;
  try {
    while (job.state === 'running') job = await call('GET', `${path}?wait=20`);
    if (job.error) throw new Error(job.error.message);
    const rows = [];
    for (let page = 0, last = job.state === 'done'; !last; page++) {
      const fetched = await call('GET', `${path}/rows?page=${page}`);
      fetched.rows.forEach((row) => rows.push(toObject(job.columns, row)));
      last = fetched.last;
    }
    return rows;
  } finally {
    // If this is lost, the coordinator discards the job a few minutes later.
    call('DELETE', path).catch(() => {});
  }
}

function toObject(columns, row) {
  const convert = (type, text) => (text !== null && /INT|DECIMAL|DOUBLE/i.test(type) ? Number(text) : text);
  return Object.fromEntries(columns.map(({ name, type }, i) => [name, convert(type, row[i])]));
}

async function call(method, path, body, authorization = `Bearer ${sessionStorage.getItem('token')}`, timeout = TIMEOUT_MS) {
  const headers = { Authorization: authorization, 'Content-Type': 'application/json' };
  const response = await fetch(path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(timeout) }).catch(() => {
    throw new Error('The coordinator does not answer. What you see may be out of date.');
  });
  if (response.status === 401) sessionStorage.clear();
  const answer = await response.json();
  if (!response.ok) throw new Error(answer.error.message);
  return answer;
}
