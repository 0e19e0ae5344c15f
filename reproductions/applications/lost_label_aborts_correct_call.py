"""Functions that write out of order must commit if no race on local state changes a value.

With --control each function is awaited where it is called.
"""
from harness import run_script
from sequential_order import check_sequential_results

ADD_ROW = "rows.push({ amount, balance: this.balance += amount });"
ADD_ENTRY = 'doneCount++; this.entries.push({ amount, kind: amount > 1 ? "sale" : "fee", balance: this.balance += amount });'
# By method: the step of each function, the code after all functions, and the expected result.
CASES = {
    "passRowsToConstructor": (ADD_ROW, "await create(Statement, [rows]); return this.balance;", 6),
    "passRowsToMethod": (ADD_ROW, "await (await create(Statement, [[]])).setRows(rows); return this.balance;", 6),
    "formatRows": (ADD_ROW, 'let text = ""; for (const row of rows) text += `${row.amount},${row.balance};`; return text;', "1,1;2,3;3,6;"),
    "numberRows": (ADD_ROW, "return rows.map((row, index) => [index, row.balance]);", [[0, 1], [1, 3], [2, 6]]),
    "sortEntries": (ADD_ENTRY, "this.entries.sort((first, second) => first.amount - second.amount); return this.balance;", 6),
    "sumEntriesByKind": (ADD_ENTRY, """const sums = new Map();
      for (const entry of this.entries) sums.set(entry.kind, (sums.get(entry.kind) ?? 0) + entry.amount);
      return [...sums];""", [["fee", 1], ["sale", 5]]),
    "sortResults": ("doneCount++; return [amount, this.balance += amount];",
                    "return results.sort((first, second) => first[1] - second[1]);", [[1, 1], [2, 3], [3, 6]]),
    "filterResults": ("doneCount++; const recouped = Math.min(amount, 3 - this.balance); this.balance += recouped; return { amount, recouped };",
                      "return results.filter((result) => result.recouped).map((result) => result.amount);", [1, 2]),
    "fillTemplate": ("""const fields: any = { amount, balance: this.balance += amount };
      return "{amount}:{balance}".replace(/{(\\w+)}/g, (_, name) => fields[name]);""", "return results;", ["1:1", "2:3", "3:6"]),
    "staggerTimers": ("hasChanged = true; send(peer, { delayMs: 100_000 * ++this.balance }).deposit(amount);", "return this.balance;", 3),
}
METHOD = """
  async %s(peer: Ref<Peer>, isControl: boolean) {
    this.balance = 0;
    this.entries = [];
    let doneCount = 0, hasChanged = false;
    const rows: any[] = [];
    const results: any[] = await runFinishingInReverse(peer, isControl, (amount) => { %s });
    %s
  }"""
MEMBERS = "balance = 0; entries: any[] = [];" + "".join(METHOD % (name, *case[:2]) for name, case in CASES.items()) + """
}
export class Statement extends Persistent {
  rows: unknown[];
  constructor(rows: unknown[]) { super(); this.rows = rows; }
  setRows(rows: unknown[]) { this.rows = rows; }"""

run_script(lambda: check_sequential_results(MEMBERS, {name: case[2] for name, case in CASES.items()}, allows_abort=False))
