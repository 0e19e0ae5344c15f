// The clients of session_load.py: `node session_load.mjs ROLE SETTINGS_PATH OUTPUT_PATH`. Each stops when its standard input ends.
import { createWriteStream, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";

const [role, settingsPath, outputPath] = process.argv.slice(2);
const settings = JSON.parse(readFileSync(settingsPath, "utf8"));
const { Client, loadClientConfig } = await import(settings.client_module);
const config = await loadClientConfig(settings.directory);
const operatorCredential = readFileSync(`${settings.directory}/operator.credential`, "utf8").trim();
const [client, otherClient] = [new Client(config), new Client(config)];
const accounts = settings.tokens.map((token) => client.getRef(token));
const output = createWriteStream(outputPath);
const writeLine = (value) => output.write(JSON.stringify(value) + "\n");
const getTime = () => Number(process.hrtime.bigint()) / 1e9;
const drawIndex = (count) => Math.floor(Math.random() * count);
const drawElement = (values) => values[drawIndex(values.length)];
const getRefs = (indexes) => indexes.map((index) => accounts[index]);
let [isEnding, lastTag, runningCount] = [false, 0, 0];
process.stdin.on("end", () => (isEnding = true)).resume();

/** Appends [kind, start time, end time, status, value] to the operation's attempts, and returns the status. */
async function recordAttempt(operation, kind, sendRequest) {
  const startTime = getTime();
  const [status, value] = await sendRequest().then((result) => ["ok", result ?? null],
    (error) => [error.name, [error.code ?? null, error.data ?? error.message.slice(0, 200)]]);
  operation.attempts.push([kind, startTime, getTime(), status, value]);
  return status;
}

/** Account INDEX is in vat INDEX % vats. The first `hot_count` accounts are hot. */
function drawAccounts(root, count, hotShare) {
  const indexes = new Set([root]);
  while (indexes.size < count) indexes.add(Math.random() < 0.2 ? (root + settings.vats * (1 + drawIndex(3))) % accounts.length : drawIndex(accounts.length));
  while (Math.random() < hotShare) indexes.add(drawIndex(settings.hot_count));
  return [...indexes].sort(() => Math.random() - 0.5);
}

async function runOperation() {
  const [tag, draw, root] = [++lastTag, Math.random(), Math.random() < settings.hot / 8 ? drawIndex(settings.hot_count) : drawIndex(accounts.length)];
  const operation = { tag, root, attempts: [] };
  const groupStart = 4 * drawIndex(Math.min(24, accounts.length >> 2));
  const group = [0, 1, 2, 3].map((offset) => groupStart + offset);
  const timeoutMs = Math.random() < 0.04 ? 1 + drawIndex(40) : drawElement([1000, 3000, 8000]);
  if (draw < settings.queries) {
    const isGroup = Math.random() < 0.3;
    const indexes = isGroup ? group : drawAccounts(root, drawElement([1, 1, 2, 3, 6]), settings.hot);
    operation[isGroup ? "read_group" : "queried"] = indexes;
    const target = client.query(accounts[isGroup && Math.random() < 0.7 ? drawElement(group) : root], { timeoutMs });
    await recordAttempt(operation, "query", () => target[isGroup ? "readGroup" : "readSerials"](getRefs(indexes)));
    return writeLine(operation);
  }
  let [method, args] = ["markGroup", [tag, getRefs(group)]];
  if (Math.random() < 0.06) operation.marked = group;
  else {
    const isSingle = Math.random() > settings.multi;
    const indexes = drawAccounts(root, isSingle ? 1 : drawElement([1, 2, 2, 3, 5]), isSingle ? 0 : settings.hot);
    const writeCount = Math.random() < 0.08 ? 0 : Math.random() < 0.7 ? indexes.length : 1 + drawIndex(indexes.length);
    const selectsItem = Math.random() < settings.selections && root < accounts.length - 48;
    const [written, read] = selectsItem ? [[...new Set([drawIndex(settings.hot_count), root])], []] : [indexes.slice(0, writeCount), indexes.slice(writeCount)];
    const ending = drawElement(["void", "void", "void", "trace", "trace", "voidIfEven", "traceIfEven"]);
    const receiver = written.includes(root) && Math.random() < 0.05 ? (root + 1 + drawIndex(2)) % accounts.length : null;
    Object.assign(operation, { written, read, ending, receiver, selects_item: selectsItem });
    const padding = Math.random() < settings.large ? "p".repeat(drawElement([3000, 70_000, 600_000])) : "";
    [method, args] = ["runCall", [tag, ending, getRefs(written), getRefs(read), receiver === null ? null : accounts[receiver], selectsItem, padding]];
  }
  operation.id_kind = drawElement(["numbered", "numbered", "numbered", "numbered", "numbered", "numbered", "retained", "keyed"]);
  const callOptions = { numbered: {}, retained: { isRetained: true }, keyed: { id: `k${tag}` } }[operation.id_kind];
  const call = client.prepareCall(accounts[root], { timeoutMs, ...callOptions })[method](...args);
  const requests = {
    call: () => call.send(),
    repeat: () => otherClient.prepareCall(accounts[root], { id: call.id, timeoutMs: 3000 })[method](...args).send(),
    outcome: () => otherClient.getOutcome(accounts[root], call.id, { timeoutMs: 3000 }),
  };
  const sendRequest = (kind) => recordAttempt(operation, kind, requests[kind]);
  const isFinal = (status) => ["ok", "AbortedError", "ResultExpiredError"].includes(status);
  const isRaced = Math.random() < 0.04 && call.id;
  const race = isRaced && sleep(drawIndex(20)).then(() => sendRequest(drawElement(["repeat", "repeat", "outcome"])));
  let status = await sendRequest("call");
  await race;
  // A refused call is abandoned, and must have no effect.
  const isAbandoned = status === "RefusedError" && !isRaced && Math.random() < 0.7;
  for (const deadline = getTime() + 90; !isAbandoned && !isFinal(status) && getTime() < deadline; ) {
    await sleep(drawIndex(500));
    status = await sendRequest(drawElement(["call", "call", "repeat", "outcome"]));
  }
  if (Math.random() < 0.04 && !isAbandoned) {
    runningCount--;
    await sleep(drawElement([0, 5, 300, 4000]));
    runningCount++;
    await sendRequest(drawElement(["repeat", "repeat", "outcome"]));
  }
  writeLine(operation);
}

/** Each worker waits at most 100 ms for an answer, so the load stays at the capacity of the vats that have a leader. */
async function generateLoad() {
  const promises = new Set();
  await Promise.all(Array.from({ length: settings.workers }, async () => {
    while (!isEnding) {
      if (runningCount >= 12 * settings.workers) { await sleep(20); continue; }
      runningCount++;
      await new Promise((resolve) => {
        const timer = setTimeout(resolve, 100);
        const promise = runOperation().finally(() => (runningCount--, promises.delete(promise), clearTimeout(timer), setImmediate(resolve)));
        promises.add(promise);
      });
    }
  }));
  await Promise.all(promises);
}

/** Writes a line for each page, and restarts from its cursor with a new client at random. */
async function followRecord() {
  let cursor;
  while (!isEnding) {
    const [follower, controller] = [new Client(config, { operatorCredential }), new AbortController()];
    const filter = { 2: drawElement([{}, { wholeTransactions: false }, { indexOrder: false }]), 3: { timelines: settings.followed_timelines, classes: ["Account"] } }[settings.follower];
    const timer = setInterval(() => isEnding && controller.abort(), 100);
    try {
      for await (const batch of follower.followRecord({ cursor, signal: controller.signal, includeEmptyBatches: true, ...filter })) {
        cursor = JSON.parse(JSON.stringify(batch.cursor));
        writeLine({ complete_until: batch.completeUntil, turns: batch.turns.map((turn) => [
          turn.timeline, turn.index, turn.transaction, turn.time, turn.error, turn.participants ?? null, turn.method, turn.arguments?.[0] ?? null,
          turn.changes.filter((change) => change.field === "log" && "key" in change).map((change) => [change.object, change.key, change.value]),
          turn.changes.filter((change) => change.field === "total").map((change) => [change.object, change.delta ?? null, change.value])]) });
        if (Math.random() < (settings.follower === 2 ? 0.3 : 0.03)) break;
      }
    } catch (error) {
      if (!isEnding) writeLine({ error: [error.code ?? error.name, error.message.slice(0, 300)] });
      await sleep(200);
    }
    clearInterval(timer);
    await follower.close();
  }
}

async function dumpAccounts() {
  const indexes = accounts.keys();
  const queryAccount = async (index, method, ...args) => {
    for (let attempt = 0; ; attempt++) {
      try { return await client.query(accounts[index])[method](...args); } catch (error) { if (!error.isRetryable || attempt > 20) throw error; await sleep(300); }
    }
  };
  await Promise.all(Array.from({ length: 16 }, async () => {
    for (const index of indexes) {
      const state = { index, ...(await queryAccount(index, "readSummary")) };
      for (const field of ["log", "traces", "inbox", "marks"]) {
        state[field] = [];
        do state[field].push(...(await queryAccount(index, "scanEntries", field, (state[field].at(-1)?.[0] ?? -1) + 1)));
        while (state[field].length === 5000 * (state.pageCount = (state.pageCount ?? 0) + 1));
        delete state.pageCount;
      }
      writeLine(state);
    }
  }));
}

await { load: generateLoad, follow: followRecord, dump: dumpAccounts }[role]();
output.end(() => process.exit(0));
