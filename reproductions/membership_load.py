"""Runs the load of backup_load.py, with destroyed objects and deleted entries, while nodes are added, drained and readdressed.

Snapshots are throttled, so that writes overlap them. The source and each restored backup are checked against the history.
"""
import argparse, asyncio, collections, json, random, shutil, signal
from time import monotonic
import backup_load
from backup_load import *
from harness import BINARY, OLD_BINARY
SOURCE = (SOURCE.replace("create, send,", "create, send, destroy, PersistentList,")
  .replace("export class Cell", """export class Session extends Persistent {
  entries = new PersistentMap<number, number>();
  constructor(public serial: number) { super(); for (let key = 0; key < 8; key++) this.entries.set(key, serial); }
  async readSerial() { const entries = await this.entries.scan({}); return entries.length === 8 && entries.every(([, value]) => value === this.serial) ? this.serial : -1; }
  async closeSession() { const serial = await this.readSerial(); destroy(this); return serial; }
}
export class Cell""")
  .replace('bulkId = "";', 'bulkId = ""; session?: Ref<Session>; serial = 0; window = new PersistentMap<number, number>(); list = new PersistentList<number>();')
  .replace('if (kind === "abort")', """if (kind === "session") {
      const keys = (await this.window.scan({})).map(([key]) => key), elements = await this.list.slice();
      if ((this.session && (await this.session.closeSession()) !== this.serial) || keys.length !== Math.min(3, this.serial)
        || elements.length !== this.serial % 5) this.disorders.push("session " + id);
      this.serial++; this.window.set(this.serial, 1); this.window.delete(this.serial - 3);
      if (this.serial % 5) await this.list.append(this.serial); else this.list = new PersistentList();
      this.session = await create(Session, [this.serial], { near: target });
    }
    if (kind === "abort")"""))
backup_load.SOURCE = SOURCE
KIND_WEIGHTS.update(session=250, large=0.2, vat=2)

async def check_product():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in (("nodes", 4), ("clients", 12), ("duration", 60), ("min-nodes", 5), ("max-nodes", 8), ("snapshot-rate", 3000000)):
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--operations", default="add,drain,move,restart,backup,deploy")
    parser.add_argument("--upgrade", action="store_true")
    options = parser.parse_args()
    configuration = f'[storage]\ncheckpoint_interval = "700ms"\n[replication]\nsnapshot_bytes_per_second = {options.snapshot_rate}\n[placement]\nrepair_delay = "1s"\nmin_shedding_load = 1\n'
    cluster = await create_cluster(SOURCE, options.nodes, configuration, OLD_BINARY if options.upgrade else BINARY)
    load, backups, codes = Load(cluster), [], collections.Counter()
    post_request = cluster.post_request
    serving = set(cluster.processes)
    async def post_counted(endpoint, payload, node_id=None):
        reply = await post_request(endpoint, payload, node_id or random.choice(list(serving)))
        codes[(reply.status, reply.code, reply.message[:70] if reply.code not in ("application_error", "timeout", "overloaded") else "")] += 1
        return reply
    cluster.post_request = post_counted
    await load.create_cells()
    load.start_clients(options.clients)
    list_acknowledged = lambda: {key for key, entry in load.history.items() if "reply" in entry and entry["reply"].status == 200}
    members, deadline = set(cluster.processes), monotonic() + options.duration
    while monotonic() < deadline:
        operation, node_id, start_time, result = random.choice(options.operations.split(",")), random.choice(sorted(members)[:3]), monotonic(), (0, "", "")
        upgrade = None
        if operation in ("drain", "drain_dead") and len(members) <= options.min_nodes: continue
        if cluster.binary != BINARY and operation == "drain" and monotonic() > deadline - options.duration * 0.7:
            async def upgrade_nodes():
                await asyncio.sleep(0.3); cluster.stop_nodes(); cluster.binary = BINARY
                for member in members: cluster.start_node(member)
                print("upgraded")
            upgrade = asyncio.create_task(upgrade_nodes())
        if operation == "add" and len(members) < options.max_nodes:
            node_id = (await cluster.read_json(*cluster.build_add_command()))["id"]
            cluster.configure_node(node_id, configuration)
            await asyncio.sleep(random.uniform(0, 2))
            cluster.start_node(node_id); members.add(node_id)
            await asyncio.sleep(1); serving.add(node_id)
        elif operation in ("drain", "drain_dead"):
            if operation == "drain_dead":
                await cluster.wait_until_healthy(30); serving.discard(node_id); cluster.stop_nodes([node_id])
            result = await cluster.run_command("node", "drain", node_id, requires_success=False, timeout=70)
            if upgrade: await upgrade
            if result[0] == 0:
                serving.discard(node_id); await asyncio.sleep(0.5); cluster.stop_nodes([node_id], signal.SIGTERM); members.remove(node_id); del cluster.processes[node_id]
                shutil.rmtree(cluster.get_node_directory(node_id) / "data")
            elif operation == "drain_dead": cluster.start_node(node_id)
        elif operation == "move":
            location = await cluster.locate_object(load.cells[random.choice([0, 1, random.randrange(VAT_COUNT)]) * CELLS_PER_VAT])
            count = random.choice([3, 5]) if len(members) > 5 else 3 if len(members) > 2 else 1
            result = await cluster.run_command("timeline", "move", random.choice([location["timeline"]] * 3 + [0]), "--to", ",".join(map(str, random.sample(list(members), count))), requires_success=False, timeout=60)
        elif operation in ("restart", "kill"):
            await cluster.wait_until_healthy(30)
            cluster.stop_nodes([node_id], signal.SIGKILL) if operation == "kill" else cluster.processes[node_id].terminate()
            while cluster.processes[node_id].poll() is None: await asyncio.sleep(0.02)
            cluster.start_node(node_id); await asyncio.sleep(0.5)
        elif operation == "backup" and len(backups) < 3:
            location = WORK_DIRECTORY / f"backup-{len(backups)}"
            backups.append((location, list_acknowledged(), asyncio.create_task(cluster.run_command("backup", location, requires_success=False))))
            continue
        elif operation == "pause":
            cluster.processes[node_id].send_signal(signal.SIGSTOP); await asyncio.sleep(random.uniform(2, 5)); cluster.processes[node_id].send_signal(signal.SIGCONT)
        elif operation == "deploy": result = await load.deploy_next_version()
        else: continue
        await asyncio.sleep(random.uniform(0, 0.7))
        print(operation, node_id, f"{monotonic() - start_time:.1f}s", result[0], (result[1] + result[2])[-250:] if result[0] else "", {key: count for key, count in codes.items() if key[1] != "application_error"}); codes.clear()
    await load.stop_clients()
    print("is_healthy", await cluster.wait_until_healthy(60))
    problems, _, logs = await load.check_cluster(cluster, list_acknowledged())
    print("source", problems[:6], collections.Counter(line.split(" ", 4)[-1][:80] for line in cluster.list_log_lines() if " INFO " not in line).most_common(6))
    results = [await task for _, _, task in backups]
    cluster.remove_cluster()
    for (location, required_ids, _), result in zip(backups, results):
        print("backup", result[0], result[2][:400])
        if result[0]: continue
        restored = await restore_cluster(location, random.choice([1, 2, 3, 5]))
        problems += (await load.check_cluster(restored, required_ids, logs))[0]
        restored.remove_cluster()
    return not problems, f"expected no problem; got {len(problems)}: {problems[:6]} in call_count={len(load.history)}"
run_script(check_product)
