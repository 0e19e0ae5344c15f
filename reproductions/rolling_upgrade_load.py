"""Runs steps (upgrades, faults, backups) under load and moves, and checks the history, each backup and recoveries."""
import argparse, asyncio, collections, datetime, json, os, random, shutil, signal, time
from harness import *
parser = argparse.ArgumentParser()
for name, default in dict(nodes=4, zones=0, vats=20, rate=30.0, seed=1, shards="1", active=0, start="old", interval="1s", moves=1.0, random_steps=0, points=2, repair="6s", clocks=0, five=0, verify=12, lag=0, dirty=0, restorer="new", damage=0, delay=0, later=2.5, movers=2,
        steps="backup,up,backup,down,backup,up,backup,finalize,backup,wait").items():
    parser.add_argument("--" + name, type=type(default), default=default)
options = parser.parse_args()
OLD = os.environ["VATLINE_V4_BINARY"]
SOURCE = """
import { Persistent, create, send, type Ref } from "vatline";
export class Box extends Persistent {
  count = 0; sentCount = 0; receivedCount = 0;
  increment() { return [++this.count]; }
  async incrementBoth(other: Ref<Box>) { return [++this.count, (await other.increment())[0]]; }
  schedule(target: Ref<Box>) { this.sentCount++; send(target).receive(); return [++this.count]; }
  receive() { this.receivedCount++; }
  getState() { return [this.count, this.sentCount, this.receivedCount]; }
}
export default class Root extends Persistent {
  createBox(replicaCount: 3 | 5) { return create(Box, [], { newVat: true, replicaCount }); }
}
"""
PROBLEMS, COUNTS = [], collections.Counter()
ARCHIVE = WORK_DIRECTORY / "archive"
def format_time(seconds): return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
def log(*values): print(format_time(time.time())[11:-1], *values)
def report(kind, detail):
    PROBLEMS.append(kind)
    if PROBLEMS.count(kind) < 5: log("PROBLEM", kind, str(detail)[:900])
def summarize(status):
    return {k: v for k, v in status.items() if "timeline" in k and v} | {"nodes": [(n["id"], n["state"], n["is_reachable"], n["disk"], n["replica_count"]) for n in status["nodes"]]}

async def check_product():
    random.seed(options.seed); generator = random.Random(options.seed)
    environments = {node: {"VATLINE_SHARDS": generator.choice(options.shards.split(","))} for node in range(1, 65)}
    def set_clock(node):
        if options.clocks:
            environments[node] |= {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_DONT_FAKE_MONOTONIC": 1, "FAKETIME": f"{generator.choice([0, 0, options.clocks, -options.clocks]):+d}"}
    cluster = Cluster(OLD if options.start == "old" else BINARY, node_environments=environments)
    binaries = collections.defaultdict(lambda: cluster.binary)
    (hosts := WORK_DIRECTORY / "hosts").write_text("\n".join(cluster.get_address(n) + f" domain=zone{n % 3}" * bool(options.zones) for n in range(1, options.nodes + 1)))
    await cluster.run_command("cluster", "init", "--hosts-file", hosts)
    ARCHIVE.mkdir()
    configuration = f"[replication]\nmax_active_replica_count = {options.active}\n" * (options.active >= 0) + f"[storage]\ncheckpoint_interval = '3s'\n[placement]\nrepair_delay = '{options.repair}'\n"
    await cluster.start_nodes(options.nodes, configuration + f"[archive]\nlocation = '{ARCHIVE}'\nupload_interval = '{options.interval}'\n")
    for n in cluster.node_ids if options.delay else []: run_shell(f"tc qdisc add dev v0-{n} root netem delay {options.delay}ms")
    [binaries[n] for n in cluster.node_ids]
    await cluster.run_command("archive", "init"); await cluster.deploy_source(SOURCE)
    boxes, created, calls, backups, counts, started = [], [], [], [], collections.Counter(), collections.Counter()
    state = dict(running=True, pending=0, moves=True, worst=0)
    async def create_box():
        reply = await cluster.send_until_final(cluster.root, "createBox", 5 if random.random() < options.five / 100 else 3, timeout=4)
        if reply.status != 200: return report("create", reply)
        boxes.append(reply.result); created.append(time.time())
    for _ in range(options.vats): await create_box()
    async def send_request():
        state["pending"] += 1
        try:
            a, b = random.sample(range(len(boxes)), 2)
            if random.random() < .015: return await create_box()
            kind, floors, start = random.choice(["one", "both", "both", "send", "read"]), [counts[a], counts[b]], time.time()
            if kind == "read":
                reply = await cluster.send_call(boxes[a], "getState", endpoint="query", timeout=4)
                if reply.status == 200 and not floors[0] <= reply.result[0] <= started[a]: report("stale read", (a, reply.result, floors))
            else:
                touched = [a, b][:1 + (kind == "both")]; started.update(touched)
                reply = await cluster.send_until_final(boxes[a], *dict(one=["increment"], both=["incrementBoth", boxes[b]], send=["schedule", boxes[b]])[kind], timeout=2, total_timeout=90)
                state["worst"] = max(state["worst"], reply.latency)
                if reply.status == 200:
                    for box, value, floor in zip(touched, reply.result, floors):
                        if value <= floor: report("lost write", (box, value, floor))
                        counts[box] = max(counts[box], value)
                    calls.append((start, time.time(), list(zip(touched, reply.result))))
                elif not (reply.code == "timeline_unavailable" and monotonic() - reply.latency < state.get("outage", 0)): report("call", reply)
            COUNTS[f"{kind}/{reply.status}"] += 1
        finally: state["pending"] -= 1
    async def send_requests():
        tasks = set()
        while state["running"]:
            if state["pending"] < 100 and not state.get("paused"):
                tasks.add(task := asyncio.create_task(send_request())); task.add_done_callback(tasks.discard)
            await asyncio.sleep(random.expovariate(options.rate))
    async def move_timelines():
        while state["running"] and options.moves:
            await asyncio.sleep(random.random() * options.moves)
            ids = cluster.node_ids
            if not state["moves"]: continue
            target = [random.choice([n for n in ids if n % 3 == z] or ids) for z in range(3)] if options.zones else random.sample(ids, min(3, len(ids)))
            if random.random() < options.five / 100:
                rest = [n for n in ids if n not in target]; target += random.sample(rest, 2) if len(rest) > 1 else []
            random.shuffle(target)
            result = await cluster.run_command("timeline", "move", random.randrange(len(boxes) + 2), "--to", ",".join(map(str, target)), timeout=4, requires_success=False)
            COUNTS[f"move/{result[0]}"] += 1
    def start_node(node):
        previous, cluster.binary = cluster.binary, binaries[node]
        cluster.start_node(node); cluster.binary = previous
    async def wait_until_ready(nodes, timeout=40):
        start = monotonic()
        for node in nodes:
            while (answer := await cluster.send_http(node, "GET /ready", b"", 2))[0] != 200:
                if cluster.processes[node].poll() is not None: return report("exit", (node, (cluster.get_node_directory(node) / "node.log").read_text()[-700:]))
                if monotonic() > start + timeout: return report("unready", (node, answer, summarize(await cluster.get_status())))
                await asyncio.sleep(.02)
        if monotonic() - start > 4: log("  ready after", nodes, round(monotonic() - start, 1))
    async def wait_until_healthy():
        state["moves"] = False
        if not await cluster.wait_until_healthy(40): report("unhealthy", summarize(await cluster.get_status()))
        state["moves"] = True
    async def stop_nodes(nodes, number=None): await asyncio.to_thread(cluster.stop_nodes, nodes, number or generator.choice([signal.SIGTERM, signal.SIGKILL]))
    async def take_backup():
        path, start = WORK_DIRECTORY / f"backup-{time.time():.0f}-{len(backups)}", time.time()
        result = await cluster.run_command("backup", path, requires_success=False)
        if result[0]: return report("backup", result)
        backups.append((path, start, time.time())); log("  backup", len(backups) - 1, round(time.time() - start, 1))
    async def verify_recovery(backup, until, binary=BINARY):
        result = await run_program(binary, "restore", backup, "--archive", ARCHIVE, "--until", until, "--verify-only", "--json")
        COUNTS["verify"] += 1
        if result[0]:
            other = await run_program(OLD if binary == BINARY else BINARY, "restore", backup, "--archive", ARCHIVE, "--until", until, "--verify-only", "--json")
            report("verify", (binary[-16:], backup.name, until, result[2], "OTHER", other[0], other[2]))
        else: return json.loads(result[1])
    async def run_step(step):
        global ARCHIVE
        node = generator.choice(cluster.node_ids); data = cluster.get_node_directory(node) / "data"
        log(step, node)
        if step == "backup": await take_backup()
        elif step == "wait": await asyncio.sleep(3)
        elif step in ("up", "down", "half"):
            for node in generator.sample(cluster.node_ids, len(cluster.node_ids) // (2 if step == "half" else 1)):
                await stop_nodes([node], signal.SIGTERM); binaries[node] = OLD if step == "down" else BINARY
                await asyncio.sleep(generator.choice([0, .3, 1.5])); start_node(node); await wait_until_ready([node])
                if step == "down": await wait_until_healthy()
                await asyncio.sleep(generator.choice([0, 1]))
            cluster.binary = OLD if step == "down" else BINARY
        elif step == "finalize": log(await cluster.run_command("upgrade", "finalize"))
        elif step in ("roll", "roll_empty", "roll_shards"):
            groups = [[n for n in cluster.node_ids if n % 3 == z] for z in range(3)] if options.zones else [[n] for n in cluster.node_ids]
            for nodes in groups:
                await stop_nodes(nodes)
                for node in nodes:
                    set_clock(node)
                    if step == "roll_empty": shutil.rmtree(cluster.get_node_directory(node) / "data")
                    if step == "roll_shards": environments[node]["VATLINE_SHARDS"] = generator.choice(options.shards.split(","))
                await asyncio.sleep(generator.choice([0, .3, 2])); [start_node(n) for n in nodes]; await wait_until_ready(nodes)
        elif step in ("kill", "empty", "copy", "zone", "kill_all"):
            nodes = cluster.node_ids if step == "kill_all" else [n for n in cluster.node_ids if n % 3 == node % 3] if step == "zone" else [node]
            await stop_nodes(nodes, signal.SIGKILL)
            if step == "empty": shutil.rmtree(data)
            if step == "copy": run_shell(f"cp -a {data} {data}.copy && rm -r {data} && mv {data}.copy {data}")
            if step == "zone":
                replies = await asyncio.gather(*[cluster.send_until_final(box, "getState", endpoint="query", timeout=2, total_timeout=8) for box in boxes])
                if bad := [(i, str(r)) for i, r in enumerate(replies) if r.status != 200]: report("zone", (bad[:3], summarize(await cluster.get_status())))
            await asyncio.sleep(generator.choice([0, 1, 3]))
            for n in nodes: set_clock(n); start_node(n)
            await wait_until_ready(nodes)
        elif step in ("copy_all", "copy_most", "rollback_all"):
            get_data = lambda n: cluster.get_node_directory(n) / "data"
            nodes = cluster.node_ids if step != "copy_most" else generator.sample(cluster.node_ids, len(cluster.node_ids) - 1)
            async def pause_load():
                state["paused"] = True
                while state["pending"]: await asyncio.sleep(.05)
            if step == "rollback_all": await pause_load()
            elif options.dirty and (kind := generator.choice(["empty", "shards", "old", "down"][len(cluster.node_ids) < 3:])):
                await stop_nodes([node]); log("  dirty", kind)
                if kind == "empty": shutil.rmtree(data)
                if kind == "old" and len(cluster.node_ids) > 2: run_shell(f"cp -a {data} {data}.copy && rm -r {data} && mv {data}.copy {data}")
                if kind == "shards": environments[node]["VATLINE_SHARDS"] = generator.choice(options.shards.split(","))
                if kind != "down": start_node(node)
                await asyncio.sleep(generator.random() * .6)
            await stop_nodes(None)
            for n in nodes: run_shell(f"cp -a {get_data(n)} {get_data(n)}.copy")
            if step == "rollback_all":
                saved = len(boxes), len(calls), counts.copy()
                [start_node(n) for n in nodes]; state["paused"] = False; await asyncio.sleep(4); await pause_load(); await stop_nodes(None)
                del boxes[saved[0]:], created[saved[0]:], calls[saved[1]:]; counts.clear(); counts.update(saved[2])
            for n in nodes: run_shell(f"rm -r {get_data(n)} && mv {get_data(n)}.copy {get_data(n)}")
            if step == "rollback_all":
                previous, ARCHIVE = ARCHIVE, WORK_DIRECTORY / f"archive-{time.time():.0f}"; ARCHIVE.mkdir()
                for n in nodes: (path := cluster.get_node_directory(n) / "node.toml").write_text(path.read_text().replace(str(previous), str(ARCHIVE)))
            backups.clear(); [start_node(n) for n in cluster.node_ids]; await asyncio.sleep(generator.choice([1, 3]))
            for attempt in range(3):
                result = await cluster.run_command("node", "accept-rollback", requires_success=False)
                log("  accept", result[0], result[2][-300:], result[1][-60:].split())
                if not result[0]: break
                await asyncio.sleep(3)
            if result[0] or attempt: report("accept", (attempt, result))
            if result[0]:
                log(summarize(await cluster.get_status()), await run_program(OLD, "node", "accept-rollback", "--cluster", cluster.directory))
                raise AssertionError("refused")
            state["paused"] = False; await cluster.run_command("archive", "init")
            await wait_until_ready(cluster.node_ids); await take_backup()
        elif step == "prune":
            await take_backup(); await asyncio.sleep(2); del backups[:-1]
            log(await run_program(cluster.binary, "archive", "prune", ARCHIVE, "--before", backups[0][0]))
        elif step in ("unmount", "unmount_all", "unmount_most"):
            nodes = [node] if step == "unmount" else cluster.node_ids if step == "unmount_all" else generator.sample(cluster.node_ids, len(cluster.node_ids) - 1)
            get_data = lambda n: cluster.get_node_directory(n) / "data"
            await stop_nodes(nodes)
            for n in nodes: run_shell(f"mv {get_data(n)} {get_data(n)}.real"); start_node(n)
            await asyncio.sleep(4); await stop_nodes(nodes)
            for n in nodes: run_shell(f"rm -r {get_data(n)}; mv {get_data(n)}.real {get_data(n)}"); start_node(n)
            await wait_until_ready(nodes, 20); await asyncio.sleep(3)
            log("  flags", [str(p)[-40:] for p in cluster.directory.rglob("rolled-back")], [l[:250] for l in cluster.list_log_lines() if "archive" in l and "WARN" in l and "initialized" not in l][-3:])
        elif step in ("ahead", "behind", "ahead_all", "behind_all"):
            nodes = cluster.node_ids if "_all" in step else [node]
            for offset in (12 if "ahead" in step else -12, 0):
                await stop_nodes(nodes)
                for n in nodes:
                    environments[n] |= {"LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")), "FAKETIME_DONT_FAKE_MONOTONIC": 1, "FAKETIME": f"{offset:+d}"}; start_node(n)
                await wait_until_ready(nodes); await asyncio.sleep(3)
        elif step == "deploy":
            await cluster.deploy_source(SOURCE + f"export const revision = {time.time()};"); state["deploys"] = state.get("deploys", 1) + 1
        elif step == "old":
            await stop_nodes([node]); run_shell(f"cp -a {data} {data}.copy"); start_node(node); await wait_until_ready([node]); await asyncio.sleep(2)
            await stop_nodes([node]); run_shell(f"rm -r {data} && mv {data}.copy {data}"); start_node(node); await wait_until_ready([node])
        elif step in ("pause", "isolate"):
            cluster.pause_node(node) if step == "pause" else cluster.set_drop_rules([([p for o in cluster.node_ids if o != node for p in ((o, node), (node, o))], "")])
            await asyncio.sleep(generator.choice([1, 3, 8])); cluster.resume_node(node); cluster.set_drop_rules([]); await asyncio.sleep(1)
        elif step == "replace":
            new = max(cluster.namespaces) + 1
            while options.zones and new % 3 != node % 3: new += 1
            await cluster.run_command("node", "add", "--id", new, "--host", cluster.get_address(new), "--no-start", *["--failure-domain", f"zone{new % 3}"] * bool(options.zones))
            binaries[new] = cluster.binary; start_node(new); await wait_until_ready([new]); await asyncio.sleep(1)
            result = await cluster.run_command("node", "drain", node, requires_success=False, timeout=50)
            if result[0]: return report("drain", result)
            await stop_nodes([node]); del cluster.processes[node]
        await asyncio.sleep(generator.choice([0, .5, 1.5]))
        for attempt in range(options.lag):
            await asyncio.sleep(3.5); now = time.time()
            result = await run_program(BINARY, "restore", backups[-1][0], "--archive", ARCHIVE, "--until", format_time(now - 2.5), "--verify-only")
            if not result[0]: break
            log("PROBLEM lag", step, attempt, result[2][-110:].strip()); PROBLEMS.append("lag")
            if attempt == 1: log(await cluster.locate_object(result[2].partition("timeline=")[2].split()[0], False))
        log("  worst latency", round(state["worst"], 1)); state["worst"] = 0
        if backups and time.time() > backups[0][2] + 3 and (summary := await verify_recovery(backups[0][0], "latest", cluster.binary)):
            state["summary"] = summary
    async def verify_latest():
        while state["running"]:
            await asyncio.sleep(.4)
            if backups and time.time() > backups[-1][2] + 3: await verify_recovery(backups[-1][0], "latest")
    async def poll_status():
        while state["running"]:
            await asyncio.sleep(.1)
            if "is empty" in (result := await cluster.run_command("status", requires_success=False))[2]: report("status", result)
    tasks = [asyncio.create_task(f()) for f in (send_requests, verify_latest, poll_status, *[move_timelines] * options.movers)]
    steps = options.steps.split(",")
    if options.random_steps: steps = ["backup"] + [generator.choice(steps) for _ in range(options.random_steps)]
    for step in steps:
        if is_outage := step.endswith(("_all", "_most")): state["outage"] = 1e18
        await run_step(step)
        if is_outage: state["outage"] = monotonic()
    state["running"] = False; await asyncio.gather(*tasks)
    while state["pending"]: await asyncio.sleep(.1)
    end_time = time.time(); await wait_until_healthy(); await wait_until_ready(cluster.node_ids, 10)
    log(state.get("summary"))
    async def check_state(target, label, lower, upper):
        replies = await asyncio.gather(*[target.send_until_final(box, "getState", endpoint="query", total_timeout=15) for box in boxes])
        values = [r.result[0] if r.status == 200 else 0 for r in replies]
        if bad := [(i, str(r)) for i, r in enumerate(replies) if r.status != 200 and (r.code != "object_destroyed" or created[i] < lower)]: report("unreadable", (label, bad[:3]))
        for start, end, writes in calls:
            present = {value <= values[box] for box, value in writes}
            if len(present) > 1: report("partial", (label, format_time(start), writes))
            elif end < lower and present != {True}: report("missing", (label, round(lower - end, 3), writes))
            elif start > upper and present != {False}: report("later", (label, round(start - upper, 3), writes))
        for _ in range(20):
            states = [r.result for r in replies if r.status == 200]
            if sum(s[1] - s[2] for s in states) == 0: break
            await asyncio.sleep(.3); replies = await asyncio.gather(*[target.send_call(box, "getState", endpoint="query") for box in boxes])
        else: report("messages", (label, sum(s[1] - s[2] for s in states)))
        COUNTS["states"] += 1
    if options.restorer == "old": Cluster.__init__.__defaults__ = (OLD, None, None)
    await check_state(cluster, "live", end_time, end_time)
    if max(collections.Counter(w for c in calls for w in c[2]).values()) > 1: report("duplicate", "")
    await asyncio.sleep(3.5); cluster.stop_nodes()
    if cluster.crashes: report("crash", cluster.crashes)
    async def check_restore(index, until=None):
        path, start, end = backups[index]
        extra = ("--archive", ARCHIVE, "--until", until if until == "latest" else format_time(until)) if until else ()
        try: restored = await restore_cluster(path, 1, *extra)
        except AssertionError as error: return report("restore", error)
        if until == "latest": log("latest", restored.restore_summary, format_time(end_time))
        tolerance = options.clocks + .002
        await check_state(restored, (index, extra[3:]), *((start, end) if not until else (end_time, end_time) if until == "latest" else (until - tolerance, until + options.later + tolerance)))
        restored.remove_cluster()
    for index, (path, start, end) in enumerate(backups):
        for _ in range(options.verify): await verify_recovery(path, format_time(random.uniform(min(end + options.clocks, end_time), end_time)))
        await check_restore(index); await check_restore(index, "latest")
        for _ in range(options.points): await check_restore(index, random.uniform(min(end + options.clocks, end_time), end_time))
    for number in range(2, state.get("deploys", 1) + 1):
        restored = await restore_cluster(backups[0][0], 1, "--archive", ARCHIVE, "--before-deploy", number); log(restored.restore_summary)
        until = datetime.datetime.fromisoformat(restored.restore_summary["time"]).timestamp()
        await check_state(restored, ("deploy", number), until, until + options.later); restored.remove_cluster()
    objects = [p for p in ARCHIVE.rglob("*") if p.is_file() and "log" in p.parts]
    for trial in range(options.damage):
        path, kind = random.choice(objects), random.choice(["delete", "flip", "flip", "flip_end", "truncate"])
        content = path.read_bytes(); offset = random.randrange(len(content)) if kind != "flip_end" else len(content) - 3
        path.unlink() if kind == "delete" else path.write_bytes(content[:offset] + (bytes([content[offset] ^ 8]) + content[offset + 1:] if kind != "truncate" else b""))
        run_verify = lambda until: run_program(BINARY, "restore", backups[0][0], "--archive", ARCHIVE, "--until", until, "--verify-only", "--json")
        result = await run_verify("latest"); label = (kind, str(path.relative_to(ARCHIVE)), offset, len(content))
        COUNTS[f"damage/{kind}/{result[0]}"] += 1
        until = json.loads(result[1])["time"] if not result[0] else result[2].partition("--until ")[2][:24]
        seconds = until and datetime.datetime.fromisoformat(until).timestamp()
        if not until: report("no time", (label, result[2]))
        elif not result[0] and seconds < end_time: report("silent", (label, until, format_time(end_time)))
        elif (second := await run_verify(until))[0]: report("named time fails", (label, result[2][-260:], second[2][-260:]))
        elif result[0] and trial % 5 == 0: await check_restore(0, seconds + .0001)
        path.write_bytes(content)
    return not PROBLEMS, f"problems={collections.Counter(PROBLEMS)} counts={dict(COUNTS)}"
run_script(check_product)
