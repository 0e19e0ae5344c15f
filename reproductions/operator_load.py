"""Runs the load of backup_load.py and a follower of the record during concurrent rotations, membership changes, backups and faults.

It checks the source, its record, its archive and each restored backup. With --upgrade BINARY, the cluster starts on that release, and is
upgraded during those commands. With --minio BINARY, the archive and the backups are on an S3 server, which is paused and killed.
"""
import argparse, asyncio, collections, json, os, random, re, shutil, signal, subprocess, tomllib
from pathlib import Path
from time import monotonic
import harness
from backup_load import CELLS_PER_VAT, KIND_WEIGHTS, SOURCE, VAT_COUNT, Load
from harness import BINARY, FINAL_STATUSES, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

KIND_WEIGHTS.update(large=0.2, vat=2)
parser = argparse.ArgumentParser(description=__doc__)
for name, default in (("nodes", 5), ("clients", 6), ("duration", 50), ("min-nodes", 4), ("max-nodes", 7), ("generations", 1),
                      ("max-spool-bytes", 8 << 30)):
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--faults", default="kill,pause,terminate")
parser.add_argument("--upgrade")
parser.add_argument("--minio")
parser.add_argument("--no-archive", action="store_true")
OPTIONS = parser.parse_args()
START_TIME = monotonic()


def get_host_directory(cluster, node_id):
    """Returns a copy of the node's directory, so that rotations reach it only through the network."""
    if not (directory := cluster.directory / "hosts" / str(node_id)).exists():
        # A copy of a restored data directory would not be trusted, so the node gets the original.
        directory.parent.mkdir(exist_ok=True)
        (original := cluster.directory / "nodes" / str(node_id)).rename(directory)
        shutil.copytree(directory, original, ignore=shutil.ignore_patterns("data"))
    return directory


harness.Cluster.get_node_directory = get_host_directory


class S3Server:
    environment = {"AWS_ENDPOINT": "http://10.9.0.254:9000", "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "testuser", "AWS_SECRET_ACCESS_KEY": "testpassword"}

    def start_process(self):
        (WORK_DIRECTORY / "s3" / "bucket").mkdir(parents=True, exist_ok=True)
        self.process = subprocess.Popen([OPTIONS.minio, "server", "--quiet", "--address", ":9000", WORK_DIRECTORY / "s3"], stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL, env={"HOME": str(WORK_DIRECTORY), "MINIO_ROOT_USER": "testuser", "MINIO_ROOT_PASSWORD": "testpassword",
                                            "MINIO_UPDATE": "off", "MINIO_BROWSER": "off"})


class OperatorLoad(Load):
    def attach_cluster(self, cluster):
        self.cluster, self.members, self.backups, self.problems, self.is_operating = cluster, set(cluster.processes), [], [], True
        self.followed, self.cursor, self.fault_lock, self.counts = collections.defaultdict(list), {}, asyncio.Lock(), collections.Counter()

    is_first_release = property(lambda self: self.cluster.binary == harness.OLD_BINARY)

    async def send_entry(self, cluster, request_id):
        entry, deadline = self.history[request_id], monotonic() + 90
        while True:
            cells = self.cells
            first, *others = [cells[index] for index in entry["indexes"]]
            reply = await cluster.send_call(first, "runTransaction", request_id, others, entry["kind"], cells[entry["target"]], request_id=request_id, timeout=3)
            if reply.code == "invalid_reference" and cells is not self.cells:
                continue
            if reply.status in FINAL_STATUSES or monotonic() > deadline:
                if self.is_running and reply.code not in (None, "application_error"):
                    self.problems.append(f"id={request_id} {reply}")
                await asyncio.sleep(0.01)
                return reply
            await asyncio.sleep(random.uniform(0.02, 0.2))

    async def repeat_command(self, *arguments, attempt_count=12):
        for _ in range(attempt_count):
            start_time = monotonic()
            exit_code, output, errors = await self.cluster.run_command(*arguments, requires_success=False, timeout=75)
            name = " ".join(str(argument)[:24] for argument in arguments)
            self.counts[(*arguments[:2 - (arguments[0] == "backup")], exit_code)] += 1
            if exit_code or monotonic() - start_time > 15 or re.search(r'"is_(record_copied|spool_empty)": false', output):
                print(f"{start_time - START_TIME:.0f}s +{monotonic() - start_time:.0f}s [{os.path.basename(self.cluster.binary)[-7:]}] {name}: exit_code={exit_code}", " ".join((errors + output).split())[-420:])
            if not exit_code:
                return json.loads(output)
            await asyncio.sleep(1)
        if attempt_count > 1:
            self.problems.append(f"{name} keeps failing")

    async def convert_tokens(self):
        result = subprocess.run([self.cluster.binary, "rotate", "convert-tokens", "--cluster", self.cluster.directory], input=json.dumps(self.cells), text=True, capture_output=True)
        if result.returncode:
            self.problems.append(f"convert-tokens: {result.stderr}")
        self.cells = json.loads(result.stdout)

    async def run_rotations(self):
        while self.is_operating:
            await asyncio.sleep(random.uniform(0.2, 2))
            kind = "" if self.is_first_release else random.choice(["key", "finish", "certificates", "credential", "token", "keep"])
            if kind == "key":
                await self.repeat_command("rotate", "cluster-key")
            elif kind == "finish":
                await self.convert_tokens()
                await self.repeat_command("rotate", "cluster-key", "--finish")
            elif kind == "certificates":
                await self.repeat_command("rotate", "certificates")
            elif kind in ("credential", "keep"):
                await self.repeat_command("rotate", "operator-credential", *["--keep-old"] * (kind == "keep"))
            elif kind == "token":
                index = random.choice([0, CELLS_PER_VAT, random.randrange(len(self.cells))])
                token = self.cells[index]["$ref"]
                if document := await self.repeat_command("rotate", "token", token, "--keep-old"):
                    self.cells = [*self.cells[:index], {"$ref": document["tokens"][0]}, *self.cells[index + 1:]]
                    await self.repeat_command("rotate", "token", token, "--finish")
                    if (reply := await self.cluster.send_until_final({"$ref": token}, "countMessage", "leak")).code != "invalid_reference":
                        self.problems.append(f"replaced token: {reply}")

    async def change_members(self):
        cluster = self.cluster
        while self.is_operating:
            await asyncio.sleep(random.uniform(0.2, 1.5))
            kind, node_id = random.choice(["add", "drain", "move"]), random.choice(sorted(self.members)[:3])
            if kind == "add" and len(self.members) < OPTIONS.max_nodes:
                if document := await self.repeat_command(*cluster.build_add_command()):
                    with open(cluster.get_node_directory(document["id"]) / "node.toml", "a") as file:
                        file.write("\n" + build_configuration(self.is_first_release) + ARCHIVE_SECTION * ("[archive]" not in Path(file.name).read_text()))
                    cluster.start_node(document["id"])
                    self.members.add(document["id"])
            elif kind == "drain" and len(self.members) > OPTIONS.min_nodes:
                self.members.remove(node_id)
                if document := await self.repeat_command("node", "drain", node_id):
                    async with self.fault_lock:
                        cluster.stop_nodes([node_id])
                        del cluster.processes[node_id]
                    shutil.rmtree(cluster.get_node_directory(node_id) / "data")
            elif kind == "move" and len(self.members) >= 3:
                nodes = random.sample(list(self.members), 3)
                await self.repeat_command("timeline", "move", random.choice([0, *self.timelines]), "--to", ",".join(map(str, nodes)), attempt_count=1)

    async def take_backups(self):
        while self.is_operating:
            await asyncio.sleep(random.uniform(1, 5))
            location, required_ids = f"{STORAGE}/backup-{next(self.numbers)}", self.list_acknowledged()
            if await self.repeat_command("backup", location, attempt_count=1):
                self.backups.append((location, required_ids, self.cluster.binary))

    def list_acknowledged(self):
        return {key for key, entry in self.history.items() if "reply" in entry and entry["reply"].status == 200}

    async def run_faults(self):
        cluster = self.cluster
        while self.is_operating and OPTIONS.faults:
            await asyncio.sleep(random.uniform(2, 6))
            async with self.fault_lock:
                kind, node_id = random.choice(OPTIONS.faults.split(",") + ["s3"] * bool(OPTIONS.minio)), random.choice(list(self.members))
                process = S3_SERVER.process if kind == "s3" else cluster.processes[node_id]
                process.send_signal({"kill": signal.SIGKILL, "terminate": signal.SIGTERM}.get(kind, signal.SIGSTOP))
                await asyncio.sleep(random.uniform(0.3, 2.5))
                process.send_signal(signal.SIGKILL if kind == "s3" else signal.SIGCONT)
                while kind != "pause" and process.poll() is None:
                    await asyncio.sleep(0.05)
                if kind != "pause":
                    S3_SERVER.start_process() if kind == "s3" else cluster.start_node(node_id)

    async def read_record(self):
        """Returns True at the end of the record."""
        reply = await self.cluster.post_request("record", {"cursor": self.cursor, "limit": 2000})
        self.counts[("record", reply.status)] += 1
        if reply.status in (400, 410):
            self.problems.append(f"follower at {monotonic() - START_TIME:.0f}s: {reply}")
        for turn in reply.body.get("turns", []):
            self.followed[turn["timeline"]].append((turn["index"], turn["digest"]))
        self.cursor = reply.body.get("cursor", self.cursor)
        return reply.body.get("turns") == []

    async def follow_record(self):
        while self.is_operating:
            if not self.is_first_release:
                await self.read_record()
            await asyncio.sleep(random.choice([0.1] * 12 + [8]))

    async def check_record(self, has_all_turns):
        cluster, problems = self.cluster, []
        for _ in range(200):
            if await self.read_record():
                break
        else:
            problems.append("the follower reaches no end")
        cluster_id = tomllib.loads((cluster.directory / "founding.toml").read_text())["cluster_id"]
        for timeline in self.timelines:
            expected = self.followed[timeline]
            for extra in ([], ["--archive", f"{STORAGE}/archive/{cluster_id}"])[:2 - OPTIONS.no_archive]:
                exit_code, output, errors = await cluster.run_command("timeline", "turns", timeline, "--from", expected[0][0], *extra, requires_success=False)
                actual = [(turn["index"], turn["digest"]) for turn in map(json.loads, filter(lambda line: '"digest"' in line, output.splitlines()))]
                if exit_code or actual != expected:
                    problems.append(f"timeline={timeline} {extra[:1]} exit_code={exit_code} turn_count={len(actual)} expected={len(expected)} {errors[-200:]} {output[-300:] * bool(exit_code)}")
        for request_id in random.sample(sorted(self.list_acknowledged()), 12) if OPTIONS.upgrade != harness.OLD_BINARY else []:
            entry = self.history[request_id]
            target = random.choice([[], [self.cells[entry["indexes"][0]]["$ref"]]])
            exit_code, output, errors = await cluster.run_command("record", *target, "--id", request_id, *["--since", "1h"] * has_all_turns, requires_success=False)
            if exit_code or len(found := json.loads(output)) != 1 or sum(change.get("field") == "log" and "key" in change for change in found[0]["changes"]) != len(entry["indexes"]):
                problems.append(f"record id={request_id} exit_code={exit_code} {errors[-200:]} {output[-300:]}")
        return problems


def build_configuration(is_first_release):
    record = "" if is_first_release or OPTIONS.no_archive else "[record]\nmax_bytes = 1048576\n"
    return f'[storage]\ncheckpoint_interval = "1s"\n[replication]\nhistory_bytes = 1048576\nsnapshot_bytes_per_second = 4000000\n{record}'


STORAGE, S3_SERVER = "s3://bucket/a b" if OPTIONS.minio else WORK_DIRECTORY, S3Server()
ARCHIVE_SECTION = "" if OPTIONS.no_archive else f'[archive]\nlocation = "{STORAGE}/archive"\nupload_interval = "3s"\nmax_spool_bytes = {OPTIONS.max_spool_bytes}\n'


async def check_product():
    environment, problems = S3Server.environment if OPTIONS.minio else {}, []
    if OPTIONS.minio:
        S3_SERVER.start_process()
    source_text = SOURCE.replace("numbers[0] % 2 ? 3 : 5", "3")
    configuration = build_configuration(OPTIONS.upgrade == harness.OLD_BINARY) + ARCHIVE_SECTION
    cluster = await create_cluster(source_text, OPTIONS.nodes, configuration, OPTIONS.upgrade or BINARY, environment)
    load = OperatorLoad(cluster)
    await load.create_cells()
    load.timelines = [(await cluster.locate_object(load.cells[vat * CELLS_PER_VAT]))["timeline"] for vat in range(VAT_COUNT)]
    for generation in range(OPTIONS.generations):
        load.attach_cluster(cluster)
        if generation:
            load.cursor = (await cluster.post_request("record", {"skip_to_end": True})).body["cursor"]
        load.start_clients(OPTIONS.clients)
        tasks = asyncio.gather(load.run_rotations(), load.change_members(), load.take_backups(), load.run_faults(), load.follow_record())
        await asyncio.sleep(OPTIONS.duration / 2)
        if cluster.binary != BINARY:
            async with load.fault_lock:
                cluster.stop_nodes(signal_number=random.choice([signal.SIGTERM, signal.SIGKILL]))
                cluster.binary = BINARY
                for node_id in cluster.processes:
                    cluster.start_node(node_id)
                print(f"{monotonic() - START_TIME:.0f}s upgraded; earlier problems={load.problems[:3]}")
                load.problems.clear()
        await asyncio.sleep(OPTIONS.duration / 2)
        load.is_operating = False
        await tasks
        await load.stop_clients()
        found = [] if await cluster.wait_until_healthy(60) else ["the source is not healthy"]
        source_problems, present_ids, logs = await load.check_cluster(cluster, load.list_acknowledged())
        await asyncio.sleep(5)
        found += source_problems[:5] + (await load.check_record(generation == 0))[:5] + load.problems[:5]
        print(f"source: transaction_count={len(present_ids)} problems={found}\n", dict(load.counts))
        print(collections.Counter(re.sub(r"\d+", "N", line.split("Z ", 1)[-1])[:130] for line in cluster.list_log_lines() if " INFO " not in line).most_common(12))
        problems += found
        key_path = shutil.copy(cluster.directory / "cluster.key", WORK_DIRECTORY)
        cluster.remove_cluster()
        for location, required_ids, binary in random.sample(load.backups, min(3, len(load.backups))):
            cluster.remove_cluster()
            cluster = await restore_cluster(location, random.choice([3, 4, 5]), "--cluster-key", key_path, configuration=build_configuration(False) + ARCHIVE_SECTION, environment=environment)
            found, present_ids, _ = await load.check_cluster(cluster, required_ids, logs)
            print(f"restore of a backup by {binary[-7:]}: transaction_count={len(present_ids)} problems={found[:4]}")
            problems += found
        for entry in load.history.values():
            entry.pop("reply", None)
    return not problems, f"expected problem_count=0; got {len(problems)} in call_count={len(load.history)}"


try:
    run_script(check_product)
finally:
    if OPTIONS.minio:
        S3_SERVER.process.kill()
