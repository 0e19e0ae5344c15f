/** @import { DeadLetter, List, RenderPage } from "../types.js" */
import { fetchDocument } from "../api.js";
import { h } from "../dom.js";
import { formatCount, formatDateTime } from "../format.js";
import { renderValue } from "../value.js";
import {
  linkObject,
  linkTimeline,
  renderBadge,
  renderBanner,
  renderCard,
  renderHeading,
  renderListLimits,
  renderPageLink,
  renderSearch,
  renderTable,
} from "../widgets.js";

const CONFIRMATIONS = {
  retry: "is queued again. If it fails again, it returns to this list.",
  discard: "was discarded.",
};

/** @param {DeadLetter} letter */
function renderFailure({ id, failure: { code, message, stack, name, data } }) {
  const details = data === undefined ? null : h("pre", {}, JSON.stringify(data, null, 2));
  const trace = stack && h("details", { key: id }, h("summary", {}, "Stack trace"), h("pre", {}, stack));
  const text = h("bdi", {}, name === undefined || name === "Error" ? message : `${name}: ${message}`);
  return h("div.failure", {}, renderBadge("warning", code), " ", text, details, trace);
}

/** @param {DeadLetter} letter */
function renderMessage(letter) {
  const values = letter.arguments?.map((value, index) => [index > 0 && ", ", renderValue(value)]);
  return [
    h("div.value", {}, h("b", {}, letter.method), "(", values ?? h("span.muted", {}, "too large to show"), ")"),
    // A retry is a message from the vat to itself.
    h("div", {}, "to ", linkObject(letter), letter.source === letter.timeline ? ", sent or retried in its vat" : [" from timeline ", linkTimeline(letter.source)]),
    h("div.muted", {}, "id ", h("code", {}, letter.id)),
  ];
}

/** @param {List<DeadLetter>} letters @param {string} filter @param {string | null} after */
function describeEmptyPage({ next, missing_timeline }, filter, after) {
  if (next) return "No dead letter matches so far. Select Next to continue.";
  if (missing_timeline != null) return "The timelines that answered have none for this page.";
  if (after) return "No dead letter follows the previous page. Select First to start again.";
  return filter ? "No dead letter matches." : "No failed message is waiting.";
}

/** @type {RenderPage} */
export async function renderDeadLetters({ overview, query, reloadPage }) {
  const filter = query.get("filter") ?? "";
  const after = query.get("after");
  /** @param {Record<string, string>} changes */
  const getPath = (changes) => `dead-letters?${new URLSearchParams({ filter, ...changes })}`;
  /** @type {List<DeadLetter>} */
  const letters = await fetchDocument(getPath(after ? { after } : {}));
  /** @param {DeadLetter} letter @param {"retry" | "discard"} action */
  const resolveLetter = async ({ timeline, id, method }, action) => {
    if (action === "discard" && !confirm(`Discard the message to ${method}? It cannot be restored.`)) return;
    try {
      await fetchDocument(`dead-letters/${timeline}/${id}/${action}`, "POST");
      const delay = action === "retry" && overview.is_closed && " It is held until the cluster is opened.";
      reloadPage(renderBanner("good", "The message to ", h("code", {}, method), ` ${CONFIRMATIONS[action]}`, delay));
    } catch (error) {
      reloadPage(renderBanner("critical", error instanceof Error ? error.message : String(error)));
    }
  };
  /** The key cancels a click whose row changes between press and release. @param {DeadLetter} letter */
  const renderActions = (letter) =>
    h(
      "div.actions",
      { key: letter.id },
      // The second click of a double click would hit the next row.
      h(
        "button",
        { onclick: (/** @type {MouseEvent} */ { detail }) => detail < 2 && resolveLetter(letter, "retry") },
        "Retry",
      ),
      h("button.destructive", { onclick: () => resolveLetter(letter, "discard") }, "Discard"),
    );
  /** @type {import("../widgets.js").Column<DeadLetter>[]} */
  const columns = [
    { title: "Failed at, UTC", render: (letter) => formatDateTime(letter.wall_time_ms).slice(0, 19) },
    { title: "Message", render: renderMessage },
    { title: "Error", render: renderFailure },
    { title: "", render: renderActions },
  ];
  const pager = Boolean(after || letters.next) && [
    renderPageLink("First", after !== null && `#/${getPath({})}`),
    renderPageLink("Next", typeof letters.next === "string" && `#/${getPath({ after: letters.next })}`),
  ];
  const title = [formatCount(letters.items.length, "dead letter"), (pager || letters.missing_timeline != null) && " on this page"];
  const placeholder = "Id, method, argument or error";
  const search = renderSearch("Filter", { placeholder, value: filter }, (filter) => `#/${getPath({ filter })}`);
  return [
    renderHeading("Dead letters", "Messages and timers whose handler failed. Fix the cause, then retry them.", search),
    renderCard(
      title,
      pager,
      renderTable(columns, letters.items, describeEmptyPage(letters, filter, after)),
      renderListLimits(letters, overview),
    ),
  ];
}
