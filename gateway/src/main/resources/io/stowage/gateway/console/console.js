// Shows the page that the address names, such as #table/shipments, and keeps it up to date.
import { currentUser, logIn, logOut } from './api.js';
import { pages } from './pages.js';

const REFRESH_MS = 5000;
const find = (selector) => document.querySelector(selector);
let latestLoad = 0;
let timer;
// A refresh leaves it standing until the user does something else.
let failedAction;

function report(problem) {
  find('#problem').textContent = problem ?? '';
  find('#problem').hidden = !problem;
}

function showLoginState() {
  const user = currentUser();
  find('#login').hidden = user !== null;
  find('nav').hidden = find('main').hidden = user === null;
  find('#user').textContent = user;
  if (user === null) find('main').replaceChildren();
  return user !== null;
}

/** Replaces the page, and keeps its user's place: the focus, and how far each part is scrolled. */
function show(content) {
  const main = find('main');
  const boxes = () => [...main.querySelectorAll('.plan'), ...main.querySelectorAll('.card')];
  const scrolled = boxes().map(({ className, scrollLeft }) => ({ className, scrollLeft }));
  const focused = document.activeElement;
  const namesakes = () => [...main.querySelectorAll('a, button')].filter((each) => each.isEqualNode(focused));
  const place = namesakes().indexOf(focused);
  // A graph has its height only later, and a shorter page would scroll up meanwhile.
  main.style.minHeight = `${main.offsetHeight}px`;
  requestAnimationFrame(() => setTimeout(() => main.style.removeProperty('min-height')));
  main.replaceChildren(...content);
  boxes().forEach((box, i) => {
    // A plan has its width only later, and scrolls itself then.
    if (scrolled[i]?.className === box.className) box.scrollLeft = box.dataset.scrolled = scrolled[i].scrollLeft;
  });
  namesakes()[place]?.focus({ preventScroll: true });
}

async function load() {
  const thisLoad = ++latestLoad;
  const started = performance.now();
  clearTimeout(timer);
  if (!showLoginState()) return;
  const [name, argument = '', position = ''] = location.hash.slice(1).split('/');
  const page = Object.hasOwn(pages, name) ? pages[name] : pages.night;
  for (const link of document.querySelectorAll('nav a')) link.ariaCurrent = link.hash === page.section ? 'page' : null;
  const [outcome] = await Promise.allSettled([(async () => page.render(decodeURIComponent(argument), act, position))()]);
  if (thisLoad !== latestLoad) return;
  if (outcome.value) show(outcome.value);
  find('#loading')?.remove();
  report(outcome.reason?.message ?? failedAction);
  // A page that is slow to read is read less often, so that open consoles stay a small part of a cluster's load.
  if (showLoginState() && page.refreshes && !find('main .final')) refreshAfter(Math.max(REFRESH_MS, 5 * (performance.now() - started)));
}

/** A hidden tab is not refreshed, and neither is a page from which its user is copying text. */
function refreshAfter(delay) {
  timer = setTimeout(() => (document.hidden || !getSelection().isCollapsed ? refreshAfter(1000) : load()), delay);
}

/** Does what the user asked for, and then shows either the new state or the error. */
async function act(action) {
  failedAction = undefined;
  try {
    await action();
    await load();
  } catch (error) {
    failedAction = error.message;
    report(failedAction);
    showLoginState();
  }
}

find('#login').addEventListener('submit', (event) => {
  event.preventDefault();
  const { user, password } = Object.fromEntries(new FormData(event.target));
  event.target.elements.password.value = '';
  act(() => logIn(user, password));
});
find('#logout').addEventListener('click', () => act(logOut));
addEventListener('hashchange', () => {
  failedAction = undefined;
  find('main').replaceChildren(Object.assign(document.createElement('p'), { id: 'loading', className: 'note', textContent: 'Loading…' }));
  load();
});
load();
