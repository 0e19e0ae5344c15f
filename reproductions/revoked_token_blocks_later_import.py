"""An import through an already replaced token commits nothing, but binds the import's id, so the repeat with the current token is refused."""
from harness import IS_CONTROL, WORK_DIRECTORY, run_script, start_cluster

SOURCE = """
import { Persistent, create, replaceRef } from "vatline";
export class Table extends Persistent {
  rows: number[] = [];
  addRows(rows: number[]) { this.rows.push(...rows); }
  listRows() { return this.rows; }
  resetAccess() { return replaceRef(this); }
}
export default class Root extends Persistent {
  createTable() { return create(Table, []); }
}
"""


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        old_token = await cluster.fetch_result(cluster.root, "createTable")
        new_token = await cluster.fetch_result(old_token, "resetAccess")
        (path := WORK_DIRECTORY / "rows.jsonl").write_text("1\n2\n")
        if not IS_CONTROL:
            await cluster.run_command("import", old_token["$ref"], "addRows", path, requires_success=False)
        exit_code, _, errors = await cluster.run_command("import", new_token["$ref"], "addRows", path, requires_success=False)
        rows = await cluster.fetch_result(new_token, "listRows")
    return rows == [1, 2], f"expected rows=[1, 2]; got rows={rows} and exit_code={exit_code} {errors.strip()}"


run_script(check_product)
