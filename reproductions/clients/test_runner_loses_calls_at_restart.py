"""In `vatline test`, a call in progress must be repeated after its leader has crashed and restarted.

--control restarts the node after the call has been answered.
"""
from harness import *

SOURCE = """import { Persistent, getRef, send } from "vatline";
export default class Account extends Persistent {
  balance = 0;
  deposit(amount: number) { if (amount < 0) throw new RangeError("amount is negative"); this.balance += amount; }
  sendDeposit(amount: number) { send(getRef(this)).deposit(amount); }
  getBalance() { return this.balance; }
}"""
TEST_SOURCE = """import { assertEqual, assertRejects, test } from "vatline/test";
const isControl = %s;
test("a deposit survives a restart of its leader", async (cluster) => {
  const account = cluster.getRoot<any>();
  for (let round = 0; round < 40; round++) {
    const [{ leader }, balance] = [await cluster.locate(account), await account.getBalance()];
    const answer = account.deposit(1).then(() => "committed", (error: any) => error.code);
    await cluster.crashNode(leader);
    if (isControl) await answer;
    await cluster.restartNode(leader);
    console.log(`answer=${await answer},effect=${(await account.getBalance()) - balance}`);
  }
});""" % json.dumps(IS_CONTROL)


def run_tests(timeout=60):
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "app.ts").write_text(SOURCE)
        Path(directory, "app.test.ts").write_text(TEST_SOURCE)
        result = subprocess.run([BINARY, "test", directory, "--show-output"], capture_output=True, text=True, timeout=timeout)
    print(result.stdout + result.stderr)
    if "test(s)" not in result.stdout + result.stderr:
        raise SetupError(f"no test ran: stderr={result.stderr[-300:]}")
    return result


def check_promise():
    answers = [word for word in run_tests().stdout.split() if word.startswith("answer=")]
    if len(answers) != 40:
        raise SetupError(f"expected 40 answers, got answers={answers}")
    counts = {answer: answers.count(answer) for answer in sorted(set(answers))}
    return set(answers) == {"answer=committed,effect=1"}, f"expected 40 committed deposits, got {counts}"


run_script(check_promise)
