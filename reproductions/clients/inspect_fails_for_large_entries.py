"""`vatline inspect` must list a map with 60 entries of 500 KB. --control stores entries of 300 KB."""
from harness import IS_CONTROL, Cluster, run_script

SOURCE = """import { Persistent, PersistentMap } from "vatline";
export default class Library extends Persistent {
  documents = new PersistentMap<number, string>();
  addDocument(key: number, length: number) { this.documents.set(key, "x".repeat(length)); }
}"""


def check_promise():
    with Cluster(SOURCE, node_count=1) as cluster:
        for key in range(60):
            cluster.fetch_result(cluster.root, "addDocument", key, 300_000 if IS_CONTROL else 500_000)
        result = cluster.run_command("inspect", "root", "documents")
    return result.returncode == 0, f"expected a page, got exit_status={result.returncode} stderr={result.stderr.strip()}"


run_script(check_promise)
