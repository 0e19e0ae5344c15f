"""`vatline test` must fail a test in which an assertion or a call fails in a promise that the test does not await.

--control awaits each promise.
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
const failures: Record<string, (account: any) => Promise<unknown>> = {
  "assertRejects of a call that commits": (account) => assertRejects(account.deposit(1), "application_error"),
  "assertEqual in an async callback": async (account) => assertEqual(await account.getBalance(), 999),
  "a call that aborts": (account) => account.deposit(-1),
};
for (const [name, startFailure] of Object.entries(failures)) {
  test(name, async (cluster) => {
    const account = cluster.getRoot<any>();
    if (isControl) await startFailure(account);
    else startFailure(account);
    await account.deposit(1);
    await account.getBalance();
  });
}""" % json.dumps(IS_CONTROL)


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
    result = run_tests()
    failure_count = result.stdout.count("  FAIL ")
    return failure_count == 3, f"expected failure_count=3, got failure_count={failure_count} exit_status={result.returncode}"


run_script(check_promise)
