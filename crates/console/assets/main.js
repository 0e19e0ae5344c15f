// The frame of the console: signing in, navigation by the location's fragment, and the periodic refresh.

/** @import { Content } from "./dom.js" */
/** @import { Overview, RenderPage } from "./types.js" */
import { AuthenticationError, fetchDocument, hasCredential, setCredential } from "./api.js";
import { h, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";
import { renderDeadLetters } from "./pages/dead-letters.js";
import { renderMethods } from "./pages/methods.js";
import { renderNodes } from "./pages/nodes.js";
import { renderObjects } from "./pages/objects.js";
import { renderOverview } from "./pages/overview.js";
import { renderRecord } from "./pages/record.js";
import { renderTimelines } from "./pages/timelines.js";
import { renderTransactions } from "./pages/transactions.js";
import { renderBanner } from "./widgets.js";

/** @type {[name: string, title: string, render: RenderPage][]} */
const PAGES = [
  ["", "Overview", renderOverview],
  ["nodes", "Nodes", renderNodes],
  ["timelines", "Timelines", renderTimelines],
  ["methods", "Methods", renderMethods],
  ["transactions", "Transactions", renderTransactions],
  ["record", "Record", renderRecord],
  ["dead-letters", "Dead letters", renderDeadLetters],
  ["objects", "Objects", renderObjects],
];
const RETRY_INTERVAL_MS = 2000;

const state = {
  /** @type {Overview | undefined} */
  overview: undefined,
  /** @type {Content} */
  content: undefined,
  /** @type {Content} */
  notice: undefined,
  /** @type {string | undefined} */
  error: undefined,
  isPaused: false,
  /** Only the latest load may change the state. */
  loadNumber: 0,
  timer: 0,
};

function parseLocation() {
  const [path, query] = location.hash.replace(/^#\/?/, "").split("?");
  const [name, ...segments] = path.split("/");
  const page = PAGES.find(([pageName]) => pageName === name) ?? PAGES[0];
  // The segments become part of a request's path.
  return { page, path: segments.filter((segment) => /^\w+$/.test(segment)), query: new URLSearchParams(query) };
}

async function loadPage() {
  clearTimeout(state.timer);
  const loadNumber = ++state.loadNumber;
  if (!hasCredential()) return drawSignIn();
  const { page, path, query } = parseLocation();
  /** @type {Partial<typeof state>} */
  const changes = { error: undefined };
  try {
    /** @type {Overview} */
    const overview = (changes.overview = await fetchDocument("overview"));
    // A hidden tab only keeps the history alive.
    if (!document.hidden) changes.content = await page[2]({ overview, path, query, reloadPage });
  } catch (error) {
    if (error instanceof AuthenticationError && loadNumber === state.loadNumber) return signOut(error.message);
    changes.error = error instanceof Error ? error.message : String(error);
  }
  if (loadNumber !== state.loadNumber) return;
  Object.assign(state, changes);
  drawFrame();
  if (!state.isPaused) state.timer = setTimeout(loadPage, changes.overview?.interval_ms ?? RETRY_INTERVAL_MS);
}

/** @param {Content} notice */
function reloadPage(notice) {
  state.notice = notice;
  void loadPage();
}

function togglePause() {
  state.isPaused = !state.isPaused;
  if (!state.isPaused) return void loadPage();
  clearTimeout(state.timer);
  state.loadNumber++;
  drawFrame();
}

/** @param {string} [error] */
function signOut(error) {
  setCredential(null);
  clearTimeout(state.timer);
  Object.assign(state, {
    overview: undefined,
    content: undefined,
    notice: undefined,
    loadNumber: state.loadNumber + 1,
  });
  drawSignIn(error);
}

function renderBrand() {
  return h("a.brand", { href: "#/" }, h("img", { src: "icon.svg", alt: "" }), "Vatline");
}

/** @param {string} [error] */
function drawSignIn(error) {
  /** @param {SubmitEvent & { target: HTMLFormElement }} event */
  const onsubmit = (event) => {
    event.preventDefault();
    setCredential(String(new FormData(event.target).get("credential")).trim());
    void loadPage();
  };
  const form = h(
    "form.card.sign-in",
    { onsubmit, method: "post" },
    renderBrand(),
    h("label", { for: "credential" }, "Operator credential"),
    h("input", { id: "credential", name: "credential", type: "password", required: true, autofocus: true }),
    h(
      "p.muted",
      {},
      "Paste the contents of ",
      h("code", {}, "operator.credential"),
      " from the cluster directory. It is kept until this tab closes.",
    ),
    error && renderBanner("critical", error),
    h("button.primary", {}, "Sign in"),
  );
  updateChildren(document.body, form);
}

function drawFrame() {
  const { overview, content, notice, error, isPaused } = state;
  const { page } = parseLocation();
  document.title = `${page[1]} · Vatline`;
  const links = PAGES.map(([name, title]) =>
    h("a", { href: `#/${name}`, "aria-current": name === page[0] && "page" }, title),
  );
  const header = h(
    "header.top",
    {},
    renderBrand(),
    h("nav", {}, links),
    h("span.muted", {}, overview && `Node ${overview.serving_node} at ${formatTime(overview.time_ms)} UTC`),
    h("button", { onclick: togglePause }, isPaused ? "Resume" : "Pause"),
    h("button", { onclick: () => signOut() }, "Sign out"),
  );
  const notices = h(
    "div.notices",
    {},
    error && renderBanner("critical", h("b", {}, "Cannot load this page. "), error),
    notice,
  );
  const body = h(
    error ? "div.page.stale" : "div.page",
    { key: location.hash },
    content ?? (!error && h("p.empty", {}, "Loading…")),
  );
  updateChildren(document.body, [header, h("main", {}, notices, body)]);
}

addEventListener("hashchange", () => {
  Object.assign(state, { content: undefined, notice: undefined, error: undefined });
  if (hasCredential()) drawFrame();
  void loadPage();
});
document.addEventListener("visibilitychange", () => {
  if (!document.hidden && !state.isPaused) void loadPage();
});
void loadPage();
