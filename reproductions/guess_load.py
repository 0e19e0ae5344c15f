#!/usr/bin/env python3
"""Runs calls on guessed rows, and queries through paused and isolated nodes, under faults, moves and deploys. guess_checker.py judges the history.

With --recoveries, it also recovers the archive to its end and to random times.
"""
import argparse
import asyncio
import collections
import itertools
import pickle
import random
import shutil
import time
from pathlib import Path
from time import monotonic

from guess_checker import check_history
from harness import FINAL_STATUSES, WORK_DIRECTORY, restore_cluster, run_script, start_cluster

parser = argparse.ArgumentParser()
for name, default in dict(nodes=5, vats=8, accounts=96, rate=300.0, seconds=50, seed=1, shards="2", hot=0.2, queries=0.4, loss_percent=0, recoveries=0, history="",
                          configuration="", operations="move,deploy", faults="kill,kill,kill_two,kill_all,pause,pause_two,pause_isolated,pause_isolated_two,isolate,isolate_two,empty_disk,empty_disk_all").items():
    parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
options = parser.parse_args()
SOURCE = (Path(__file__).parent / "guess_load.ts").read_text()
METRIC_NAMES = ("amended_attempts_total", "uncovered_attempts_total", "batch_members_total")


def create_steps(root, is_query):
    """Returns the method and its steps. A call with any effect writes a register, which shows whether a recovery contains it."""
    choose_account = lambda: random.choice([root, *random.choices(range(2), k=1)]) if random.random() < options.hot else random.randrange(options.accounts)
    create_step = lambda operation: [operation, choose_account(), random.randrange(1, 70)]
    if is_query:
        return "runSteps", [create_step(random.choice(["read"] * 8 + ["readIfOdd", "throwIfOdd"])) for _ in range(random.choice([1, 2, 3, 5, 20]))]
    is_fixed = random.random() < 0.6
    operations = ["update", "debit", "read"] if is_fixed else ["update", "debit", "read", "updateLow", "updateLow", "tryDebit", "select", "updateIfOdd", "stopIfOdd", "throwIfOdd"]
    steps = [create_step("update")] + [create_step(random.choice(operations)) for _ in range(random.randint(0, 3))]
    if not is_fixed and random.random() < 0.2:
        return "runOtherSteps", [create_step("read"), *steps[1:]]
    for operation in random.sample(["send", "create", "add", "addTotal"], random.choice([0, 1, 1, 2])):
        suffix = "IfOdd" if not is_fixed and operation != "add" and random.random() < 0.5 else ""
        steps.insert(random.randint(1, len(steps)), [operation + suffix, random.randrange(options.vats), random.randint(-70, 20)])
    return "runFixedSteps" if is_fixed else random.choice(["runSteps", "runOtherSteps"]), steps


class Load:
    def __init__(self, cluster):
        self.cluster, self.requests, self.problems, self.counts = cluster, {}, [], collections.Counter()
        self.accounts, self.faulty_ids, self.metrics, self.latencies = [], [], {}, collections.defaultdict(list)

    async def create_objects(self):
        create_object = lambda method, near: self.cluster.fetch_result(self.cluster.root, method, near)
        for index in range(options.accounts):
            self.accounts.append(await create_object("createAccount", self.accounts[index % options.vats] if index >= options.vats else None))
        self.wallets, self.mailboxes = [[await create_object(method, near) for near in self.accounts[:options.vats]] for method in ("createWallet", "createMailbox")]

    async def send_request(self, key):
        cluster, root, is_query = self.cluster, random.randrange(options.accounts), random.random() < options.queries
        method, steps = create_steps(root, is_query)
        get_targets = lambda name: self.mailboxes if name.startswith("send") else self.wallets if name.startswith("add") else self.accounts
        arguments = self.accounts[root], method, key, [[name, index, get_targets(name)[index], amount] for name, index, amount in steps]
        request = dict(root=root, steps=steps, is_query=is_query, is_raced=random.random() < 0.03, start=monotonic(), answers=[], outcomes=[])
        node_id = random.choice(self.faulty_ids) if self.faulty_ids and random.random() < (0.4 if is_query else 0.1) else None

        async def send_copy():
            reply = await cluster.send_call(*arguments, endpoint="query" if is_query else "call", request_id=key, node_id=node_id, timeout=random.choice([0.005] + [6] * 20))
            self.counts[f"{'query' if is_query else 'call'}/{reply.status}"] += 1
            if reply.status not in FINAL_STATUSES and not is_query:
                reply = await cluster.send_until_final(*arguments, request_id=key, timeout=4)
            if reply.status in FINAL_STATUSES or not is_query:
                request["answers"].append((reply.status, reply.body))
                request.setdefault("end", monotonic())
                self.requests[key] = request

        async def race_outcome():
            await asyncio.sleep(random.expovariate(300))
            request["outcomes"].append(await cluster.fetch_outcome(self.accounts[root], key, 90))
        rivals = [] if is_query else [race_outcome] * request["is_raced"] + [send_copy] * (random.random() < 0.05)
        await asyncio.gather(send_copy(), *(rival() for rival in rivals))
        self.latencies[int(request["start"] - self.start_time)].append(monotonic() - request["start"])

    async def send_requests(self):
        tasks, keys, next_time = set(), itertools.count(), monotonic()
        async with asyncio.TaskGroup() as group:
            while next_time < self.deadline + 8:
                await asyncio.sleep(next_time - monotonic())
                next_time = max(next_time, monotonic() - 0.1) + random.expovariate(options.rate)
                if len(tasks) < 1000:
                    tasks.add(task := group.create_task(self.send_request(f"t{next(keys)}")))
                    task.add_done_callback(tasks.discard)

    async def sample_metrics(self):
        while monotonic() < self.deadline + 8:
            for node_id in set(self.cluster.list_running_ids()) - self.cluster.paused_ids:
                process_id = self.cluster.processes[node_id].pid
                self.metrics[process_id] = await self.cluster.get_metrics(node_id) or self.metrics.get(process_id, {})
            await asyncio.sleep(1)

    async def inject_faults(self):
        """A suffix _two or _all gives the count of nodes. empty_disk_all kills all nodes, and empties one disk.

        pause_isolated resumes its nodes before their partition ends, so that deposed leaders get queries before any message of their successors.
        """
        cluster = self.cluster
        loss_rules = [(list(itertools.permutations(cluster.node_ids, 2)), f"numgen random mod 100 < {options.loss_percent}")] * bool(options.loss_percent)
        cluster.set_drop_rules(loss_rules)
        while options.faults and monotonic() < self.deadline - 3:
            await asyncio.sleep(random.uniform(1, 3))
            kind = random.choice(options.faults.split(","))
            node_ids = self.faulty_ids = random.sample(cluster.node_ids, options.nodes if kind.endswith("_all") else 1 + kind.endswith("_two"))
            self.counts["faults"] += 1
            print(f"t={monotonic() - self.start_time:.1f} {kind} {node_ids}")
            if kind.startswith("pause"):
                [cluster.pause_node(node_id) for node_id in node_ids]
            if "isolate" in kind:
                cluster.set_drop_rules(loss_rules + [([pair for a in node_ids for b in cluster.node_ids if b not in node_ids for pair in ((a, b), (b, a))], "")])
            if kind.startswith(("kill", "empty_disk")):
                cluster.stop_nodes(node_ids)
            if kind.startswith("empty_disk"):
                shutil.rmtree(cluster.get_node_directory(node_ids[0]) / "data")
            await asyncio.sleep(random.choice([0.1, 1.2, 2, 3]))
            if kind.startswith("pause_isolated"):
                [cluster.resume_node(node_id) for node_id in node_ids]
                await asyncio.sleep(1)
            cluster.set_drop_rules(loss_rules)
            for node_id in node_ids:
                cluster.resume_node(node_id)
                if node_id not in cluster.list_running_ids():
                    cluster.node_environments[node_id] = {"VATLINE_SHARDS": random.choice(options.shards.split(","))}
                    cluster.start_node(node_id)
            self.faulty_ids = []
            if kind.startswith("empty_disk"):
                await asyncio.sleep(2)
                await self.wait_for_repair()
        cluster.set_drop_rules([])

    async def wait_for_repair(self):
        if not await self.cluster.wait_until_healthy(45):
            self.problems.append("no repair within timeout=45 s")

    async def run_operator(self, kind):
        for version in itertools.takewhile(lambda _: monotonic() < self.deadline - 10, itertools.count(2)):
            await asyncio.sleep(random.uniform(1, 4) if kind == "move" else random.uniform(5, 10))
            if kind == "deploy":
                result = await self.cluster.deploy_source(SOURCE.replace("version = 1", f"version = {version}"), timeout=30, requires_success=False)
            else:
                node_ids = ",".join(map(str, random.sample(self.cluster.node_ids, 3)))
                result = await self.cluster.run_command("timeline", "move", random.randint(1, options.vats + 1), "--to", node_ids, timeout=30, requires_success=False)
            self.counts[f"{kind}/{result[0]}"] += 1

    async def read_state(self, cluster, name, acknowledged_until):
        """Waits until no message is undelivered and no attempt is prepared."""
        deadline, get_pending_count = monotonic() + 30, lambda node: sum((node["transactions"] or {}).get(name, 1) for name in ("prepared_count", "undelivered_message_count"))
        await asyncio.gather(*(cluster.fetch_result(target, "getState", endpoint="query") for target in self.wallets))
        while any(map(get_pending_count, (await cluster.get_status())["nodes"])):
            if monotonic() > deadline:
                self.problems.append(f"{name} is not quiescent after timeout=30 s")
                break
            await asyncio.sleep(0.3)
        await asyncio.sleep(1)
        return dict(name=name, acknowledged_until=acknowledged_until) | {
            kind: [await cluster.fetch_result(target, "getState", endpoint="query") for target in getattr(self, kind)] for kind in ("accounts", "wallets", "mailboxes")}

    async def read_receipts_and_outcomes(self):
        calls = [(key, request) for key, request in self.requests.items() if not request["is_query"]]

        async def read_remaining():
            while calls:
                key, request = calls.pop()
                if result := request["answers"][0][1].get("result"):
                    request["receipts"] = [(await self.cluster.send_until_final(receipt, "getState", endpoint="query")).result for receipt in result[2]]
                if random.random() < 0.1:
                    request["outcomes"].append(await self.cluster.fetch_outcome(self.accounts[request["root"]], key))
        await asyncio.gather(*(read_remaining() for _ in range(16)))


async def check_product():
    random.seed(options.seed)
    (archive := WORK_DIRECTORY / "archive").mkdir()
    backup, environment = WORK_DIRECTORY / "backup", {"VATLINE_SHARDS": options.shards.split(",")[0]}
    configuration = options.configuration.replace(";", "\n") + bool(options.recoveries) * f"\n[archive]\nlocation = '{archive}'\n"
    async with start_cluster(SOURCE, options.nodes, configuration, environment=environment) as cluster:
        load, key_path = Load(cluster), shutil.copy(cluster.directory / "cluster.key", WORK_DIRECTORY)
        await load.create_objects()
        if options.recoveries:
            await cluster.run_command("backup", backup)
        load.start_time, load.deadline = monotonic(), monotonic() + options.seconds
        await asyncio.gather(load.send_requests(), load.inject_faults(), load.sample_metrics(), *map(load.run_operator, filter(None, options.operations.split(","))))
        await load.wait_for_repair()
        states = [await load.read_state(cluster, "live", monotonic())]
        await load.read_receipts_and_outcomes()
        await asyncio.sleep(3 * bool(options.recoveries))
        cluster.stop_nodes()
        load.problems += [f"crash={crash}" for crash in cluster.crashes]
    for index in range(options.recoveries):
        cut = random.uniform(load.start_time + 3, load.deadline) if index else monotonic()
        until = time.strftime("%FT%TZ", time.gmtime(time.time() - monotonic() + cut)) if index else "latest"
        try:
            restored = await restore_cluster(backup, 3, "--cluster-key", key_path, "--archive", archive, "--until", until, environment=environment)
        except AssertionError as error:
            load.problems.append(f"recovery until={until}: {error}")
            continue
        states.append(await load.read_state(restored, "recovery", cut - 1.2))
        restored.remove_cluster()
    history = dict(requests=load.requests, states=states)
    if options.history:
        Path(options.history).write_bytes(pickle.dumps(history))
    load.counts.update({name: int(sum(metrics.get(f"vatline_transactions_{name}", 0) for metrics in load.metrics.values())) for name in METRIC_NAMES})
    load.counts.update(f"final/{(request['answers'][0][1].get('error') or {}).get('code', 'ok')}" for request in load.requests.values())
    print(dict(sorted(load.counts.items())), "register writes by state:", [sum(register[0] for account in state["accounts"] for register in account) for state in states])
    print("tenths that ended within 1 s, by second:", "".join("0123456789#"[10 * sum(latency < 1 for latency in values) // len(values)] for _, values in sorted(load.latencies.items())))
    problems = [*check_history(history).items(), *load.problems]
    return not problems, f"expected no violation; got {problems or 'none'}"

run_script(check_product)
