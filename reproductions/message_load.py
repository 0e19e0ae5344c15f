#!/usr/bin/env python3
"""Sends numbered messages and timers of all sizes under faults, while operators retry dead letters and auditors query.

It checks exactly-once delivery, send order, dead letters, and the causal and real-time order of short and long queries.
"""
import argparse
import asyncio
import collections
import json
import random
import signal
import uuid
from time import monotonic

from harness import run_script, start_cluster

parser = argparse.ArgumentParser()
for name, default in dict(nodes=5, vats=5, senders=10, seconds=50, seed=1, large=0.01, burst=0.002, interval=2.0, delay=0.05, rings=3, auditors=4, configuration="",
                          faults="kill,kill,kill_many,kill_all,pause,pause,isolate,split,one_way,loss,terminate,move,move").items():
    parser.add_argument("--" + name, type=type(default), default=default)
options = parser.parse_args()
SOURCE = """
import { Counter, Persistent, PersistentMap, create, destroy, send, tryCall, type Ref } from "vatline";
export class Courier extends Persistent {
  forward(target: Ref<Box>, source: number, sequence: number, helper: Ref<Box>) { send(target).receive(source, sequence, "unordered", helper, 0, ""); destroy(this); }
}
export class Box extends Persistent {
  sent = new PersistentMap<number, number>();
  last = new PersistentMap<number, number>();
  seen = new PersistentMap<string, number>();
  problems = new PersistentMap<string, number>();
  sentCount = new Counter(0);
  receivedCount = new Counter(0);
  owedCount = new Counter(0);
  helpedCount = new Counter(0);
  serial = 0;
  steps = new PersistentMap<number, number>();
  constructor(readonly index: number) { super(); }
  async sendAll(plan: any[]) {
    let total = 0;
    for (const [sender, ...rest] of plan) {
      const outcome = await tryCall(sender as Ref<Box>).sendSome(rest);
      if (outcome.ok) total += outcome.value;
    }
    return total;
  }
  async sendSome(item: any[]) {
    const [targetIndex, target, count, mode, helper, delayMs, byteCount] = item as [number, Ref<Box>, number, string, Ref<Box>, number, number];
    let sequence = (await this.sent.get(targetIndex)) ?? 0;
    if (mode === "slowSender") for (let index = 0; index < 500000; index++);
    if (mode === "hotSender") await helper.takeSerial();
    for (let index = 0; index < count; index++) {
      if (mode === "courier") send(await create(Courier, [], { near: helper })).forward(target, this.index, ++sequence, helper);
      else send(target, { delayMs }).receive(this.index, ++sequence, mode, helper, delayMs && Date.now() + delayMs, "x".repeat(byteCount));
    }
    this.sent.set(targetIndex, sequence);
    this.sentCount.add(count);
    if (mode === "undone") throw new Error("undone");
    return count;
  }
  async receive(source: number, sequence: number, mode: string, helper: Ref<Box>, dueMs: number, padding: string) {
    const name = `${source}/${sequence}`;
    if (mode === "flaky" && Math.random() < 0.6) throw new Error("flaky " + name);
    if (mode === "slow") for (let index = 0; index < 500000; index++);
    if (mode === "undone") this.problems.set("undone " + name, 1);
    if (await this.seen.has(name)) this.problems.set("duplicate " + name, 1);
    this.seen.set(name, padding.length);
    if (Date.now() < dueMs) this.problems.set("early " + name, dueMs - Date.now());
    if (!dueMs && mode !== "flaky" && mode !== "unordered") {
      const last = (await this.last.get(source)) ?? 0;
      if (last >= sequence) this.problems.set(`order ${name} ${mode}`, last);
      this.last.set(source, sequence);
    }
    this.receivedCount.add(1);
    if (mode === "hot") await helper.takeSerial();
    if (mode !== "plain") { this.owedCount.add(1); await helper.addHelp(); }
  }
  addHelp() { this.helpedCount.add(1); }
  takeSerial() { return ++this.serial; }
  setStep(ring: number, step: number) { this.steps.set(ring, step); }
  async writeStep(target: Ref<Box>, ring: number, step: number, hot: Ref<Box> | null) { await hot?.takeSerial(); await target.setStep(ring, step); }
  async getStep(ring: number) { return (await this.steps.get(ring)) ?? 0; }
  async getCounts() { return [await this.sentCount.get(), await this.receivedCount.get(), await this.owedCount.get(), await this.helpedCount.get(), await this.seen.getSize()]; }
  async listProblems() { return await this.problems.scan({ limit: 10 }); }
  async audit(boxes: Ref<Box>[], ring: number | null, iterationCount: number, isParallel: boolean, isThrown: boolean) {
    let values: any[] = [];
    if (isParallel) values = await Promise.all(boxes.map((box) => ring === null ? box.getCounts() : box.getStep(ring)));
    else for (const box of boxes) {
      values.push(ring === null ? await box.getCounts() : await box.getStep(ring));
      for (let index = 0; index < iterationCount; index++);
    }
    if (isThrown) throw new Error(JSON.stringify(values));
    return values;
  }
}
export default class Root extends Persistent {
  createBox(index: number, near: Ref<Box> | null) { return create(Box, [index], near ? { near } : { newVat: true }); }
}
"""
MODES = ["plain"] * 4 + ["cross"] * 3 + ["hot", "hot", "hotSender", "hotSender", "courier", "undone"]
COUNTS, PROBLEMS = collections.Counter(), []


def report_problem(kind, detail):
    PROBLEMS.append(kind)
    if PROBLEMS.count(kind) < 5:
        print("PROBLEM", kind, str(detail)[:1500])


async def check_product():
    random.seed(options.seed)
    async with start_cluster(SOURCE, options.nodes, options.configuration.replace(";", "\n")) as cluster:
        boxes, rules = [], []
        for index in range(2 * options.vats):
            boxes.append(await cluster.fetch_result(cluster.root, "createBox", index, boxes[-1] if index % 2 else None))
        timelines = [(await cluster.locate_object(box))["timeline"] for box in boxes[::2]]
        deadline = monotonic() + options.seconds

        def create_item():
            mode = random.choice(["flaky", "slow", "slowSender"]) if random.random() < 0.04 else random.choice(MODES)
            target, is_large = random.randrange(len(boxes)), random.random() < options.large
            count = random.choice([300, 1200]) if random.random() < options.burst and not is_large and mode in ("plain", "hotSender") else random.choice([1, 1, 2])
            return [random.choice(boxes[:4] + boxes), target, boxes[target], count, mode, random.choice(boxes[:3:2] if "hot" in mode else boxes),
                    random.choice([0, 0, 0, 0, 1, random.randrange(3000)]), random.choice([20_000, 200_000, 400_000, 1_500_000, 4_000_000]) if is_large else 0]

        async def run_sender():
            while monotonic() < deadline:
                plan, root, request_id = [create_item() for _ in range(random.choice([1, 1, 2, 3]))], random.choice(boxes), uuid.uuid4().hex
                root = plan[0][0] if random.random() < 0.4 else root
                reply = await cluster.send_call(root, "sendAll", plan, request_id=request_id, timeout=random.choice([0.005] + [3] * 9))
                COUNTS[f"call/{reply.status}"] += 1
                if reply.status == 409 and reply.code != "timeline_unavailable":
                    report_problem("unexpected abort", reply)
                while reply.status not in (200, 409):
                    assert monotonic() < deadline + 60, f"no outcome: {reply}"
                    await asyncio.sleep(random.uniform(0, 0.2))
                    reply = await cluster.post_request("outcome", {"ref": root["$ref"], "id": request_id, "timeout_ms": 3000})
                if reply.body["outcome"] == "committed":
                    COUNTS["sent"] += sum(item[3] for item in plan if item[4] != "undone")
                await asyncio.sleep(random.uniform(0, 2 * options.delay))

        rings = [random.sample(boxes, 4) for _ in range(options.rings)]
        known_steps = [0] * options.rings

        async def write_ring(ring):
            step = 0
            while monotonic() < deadline:
                target = rings[ring][(step + 1) % 4]
                reply = await cluster.send_until_final(random.choice([target, random.choice(boxes)]), "writeStep", target, ring, step + 1, random.choice([None, None, boxes[0], boxes[2]]), timeout=2)
                assert reply.status in (200, 409), str(reply)
                step += reply.status == 200
                known_steps[ring] = max(known_steps[ring], step)

        async def run_auditor():
            while monotonic() < deadline:
                ring = random.choice([None] + 3 * list(range(options.rings)))
                targets, minimum = (boxes, 0) if ring is None else (rings[ring], known_steps[ring])
                reply = await cluster.send_call(random.choice(boxes), "audit", random.sample(targets, len(targets)), ring, random.choice([0] * 12 + [150_000]),
                                                random.random() < 0.4, random.random() < 0.2, endpoint="query", timeout=5)
                COUNTS[f"query/{reply.status}"] += 1
                if reply.status not in (200, 409):
                    await asyncio.sleep(0.1)
                    continue
                if reply.status == 409 and reply.code != "application_error":
                    report_problem("unexpected abort", reply)
                    continue
                values = reply.result if reply.status == 200 else json.loads(reply.message[reply.message.index("["):])
                if ring is None:
                    sent, received, owed, helped, seen = map(sum, zip(*values))
                    if received > sent or owed != helped or seen != received:
                        report_problem("torn audit", values)
                else:
                    latest = max(values)
                    if latest < minimum or sorted(values) != [max(0, latest - offset) for offset in (3, 2, 1, 0)]:
                        report_problem("real-time order", (values, minimum))
                    known_steps[ring] = max(known_steps[ring], latest)

        async def retry_letters():
            exit_code, output, _ = await cluster.run_command("dead-letters", "list", "--limit", 12, requires_success=False)
            letters = [] if exit_code else json.loads(output)
            results = await asyncio.gather(*(cluster.run_command("dead-letters", "retry", letter["timeline"], letter["id"], requires_success=False) for letter in letters + letters[:2]))
            COUNTS["retries"] += sum(result[0] == 0 for result in results)
            return bool(exit_code or letters)

        async def run_operator():
            while monotonic() < deadline:
                await retry_letters()
                await asyncio.sleep(0.5)

        async def inject_fault(kind, duration):
            COUNTS["faults"] += 1
            node, *others = random.sample(cluster.node_ids, options.nodes)
            down = {"kill": [node], "terminate": [node], "pause": [node], "kill_many": [node, others[0]], "kill_all": cluster.node_ids}.get(kind, [])
            cut = lambda left, right: [pair for first in left for second in right for pair in ((first, second), (second, first))]
            rule = {"isolate": (cut([node], others), ""), "split": (cut([node, others[0]], others[1:]), ""), "one_way": ([(node, other) for other in others[:2]], ""),
                    "loss": (cut([node], others), "numgen random mod 100 < 20")}.get(kind)
            if kind.startswith("kill"):
                cluster.stop_nodes(down)
            elif kind == "pause":
                cluster.pause_node(node)
            elif kind == "terminate" and node in cluster.list_running_ids():
                cluster.processes[node].send_signal(signal.SIGTERM)
            elif kind == "move":
                await cluster.run_command("timeline", "move", random.choice(timelines), "--to", ",".join(map(str, [node] + others[:2])), timeout=5, requires_success=False)
            elif rule:
                rules.append(rule)
                cluster.set_drop_rules(rules)
            await asyncio.sleep(duration)
            if rule:
                rules.remove(rule)
                cluster.set_drop_rules(rules)
            if kind == "terminate":
                cluster.stop_nodes([node])
            for other in down:
                cluster.resume_node(other)
                if other not in cluster.list_running_ids():
                    cluster.start_node(other)

        async def inject_faults():
            tasks = []
            while monotonic() < deadline - 4:
                tasks.append(asyncio.create_task(inject_fault(random.choice(options.faults.split(",")), random.choice([0.1, 0.5, 1.2, 2, 3]))))
                await asyncio.sleep(random.expovariate(1 / options.interval))
            await asyncio.gather(*tasks)

        await asyncio.gather(inject_faults(), run_operator(), *(run_sender() for _ in range(options.senders)), *map(write_ring, range(options.rings)),
                             *(run_auditor() for _ in range(options.auditors)))
        progress_time, previous = monotonic(), None
        while monotonic() < progress_time + 25:
            await retry_letters()
            totals = list(map(sum, zip(*await cluster.fetch_result(boxes[0], "audit", boxes, None, 0, True, False, endpoint="query"))))
            if totals[0] == totals[1]:
                break
            if totals != previous:
                progress_time, previous = monotonic(), totals
            await asyncio.sleep(0.2)
        print(f"drained after {monotonic() - deadline:.0f} s; totals={totals} steps={known_steps} {dict(sorted(COUNTS.items()))}")
        if not (COUNTS["sent"] == totals[0] == totals[1] == totals[4] and totals[2] == totals[3]):
            report_problem("exactly once", (totals, [node["transactions"] for node in (await cluster.get_status())["nodes"]]))
        if await retry_letters():
            report_problem("surplus dead letter", "")
        for box in boxes:
            if problems := await cluster.fetch_result(box, "listProblems", endpoint="query"):
                report_problem("handler", problems)
        cluster.stop_nodes(cluster.node_ids)
        if cluster.crashes:
            report_problem("crash", cluster.crashes)
    return not PROBLEMS, f"expected no violation; got {dict(collections.Counter(PROBLEMS)) or 'none'}"

run_script(check_product)
