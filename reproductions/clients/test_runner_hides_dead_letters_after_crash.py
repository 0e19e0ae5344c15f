"""In `vatline test`, `listDeadLetters` must return a committed dead letter after its leader has crashed and restarted.

--control waits for the election first.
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
test("a dead letter is listed", async (cluster) => {
  const account = cluster.getRoot<any>();
  await account.sendDeposit(-1);
  await cluster.drainMessages();
  const { leader } = await cluster.locate(account);
  await cluster.crashNode(leader);
  await cluster.restartNode(leader);
  if (isControl) await account.getBalance();
  console.log(`letter_count=${(await cluster.listDeadLetters()).length}`);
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
    counts = [word for word in run_tests().stdout.split() if word.startswith("letter_count=")]
    return counts == ["letter_count=1"], f"expected letter_count=1, got {counts}"


run_script(check_promise)
