"""Two title lines above a header with semicolons or tabs make `import` commit each line as one column, and exit with 0."""
from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

SOURCE = """
import { Persistent } from "vatline";
export default class Root extends Persistent {
  rows: Record<string, string>[] = [];
  addRows(rows: Record<string, string>[]) { this.rows.push(...rows); }
  takeRows() { return this.rows.splice(0); }
}
"""
TITLE = "Orders\n" if IS_CONTROL else "Orders\nMarch 2026\n"
TEXTS = {"semicolons.csv": f"{TITLE}id;cents\n1;200\n", "tabs.csv": f"{TITLE}id\tcents\n1\t200\n",
         "blank_line.csv": ("" if IS_CONTROL else "\t") + "\nid,cents\n1,200\n"}


async def check_product():
    wrong_rows = {}
    async with start_cluster(SOURCE) as cluster:
        for name, text in TEXTS.items():
            (path := WORK_DIRECTORY / name).write_text(text)
            exit_code, _, _ = await cluster.run_command("import", "root", "addRows", path, requires_success=False)
            rows = await cluster.fetch_result(cluster.root, "takeRows")
            if rows != ([] if exit_code else [{"id": "1", "cents": "200"}]):
                wrong_rows[name] = (exit_code, rows)
    return not wrong_rows, f"expected an error or one row with id and cents; got exit codes and rows {wrong_rows}"


run_script(check_product)
