// The code around each `ts` block of the manual that is not a whole module.

const APPLICATION_IMPORTS = `import { Persistent, cancelTimer, create, getRef, replaceRef, sendLater, tryCall, type Ref } from "vatline";`;
const CLIENT_IMPORTS = `import { Client, TaskFailure, getToken, loadClientConfig, type RecordCursor, type RecordedTurn, type Ref } from "vatline/client";`;

type Context = (block: string) => string;

const prepend = (declarations: string): Context => (block) => `${declarations}\n${block}`;

/** Makes an application whose root has the members that `formatMembers` returns. */
function createRootContext(declarations: string, formatMembers: Context): Context {
  return (block) => `${APPLICATION_IMPORTS}\n${declarations}\nexport default class Root extends Persistent {\n${formatMembers(block)}\n}`;
}

/** Makes an application of a block that declares a class. */
const addRoot = (imports: string): Context => (block) => createRootContext(`${imports}\n${block}`, () => "")(block);

const PAYEE = "export class Payee extends Persistent { collect() { return 1; } }";
const PAYOUT = createRootContext(
  PAYEE,
  (block) => `paid = 0; log: { amount: number; balance: number }[] = []; async run(payees: Ref<Payee>[]) {\n${block}}`,
);

/** By the page and a string that only this block of the page contains. */
export const CONTEXTS: [page: string, excerpt: string, context: Context][] = [
  ["api.md", "const amounts =", PAYOUT],
  ["api.md", "this.log.push", PAYOUT],
  [
    "api.md",
    "tryCall(right)",
    createRootContext(
      "export class Right extends Persistent { purchase(buyer: string) { return buyer; } }",
      (block) => `async run(right: Ref<Right>, buyer: string) {\n${block}}`,
    ),
  ],
  ["api.md", "class Login", addRoot("")],
  ["api.md", "resetAccess()", createRootContext("", (block) => block)],
  ["api.md", "sendLater(", createRootContext("", (block) => `expiry = ""; expire() {} async run() {\n${block}}`)],
  [
    "browser-client.md",
    "new BrowserClient",
    (block) => `declare const STOREFRONT_TOKEN: string, card: string, statusElement: HTMLElement;\n${block.replace("./app.js", "./shop.js")}`,
  ],
  ["development.md", "Decimal.set", prepend(`import Decimal from "decimal.js"; import { z } from "zod"; ${APPLICATION_IMPORTS}`)],
  [
    "indexes.md",
    "createReaderFacet",
    prepend(`${CLIENT_IMPORTS} import type Market from "./block-1.js";
      declare const client: Client, index: Awaited<ReturnType<Market["createIndex"]>>;`),
  ],
  ["jobs.md", "startJob(", (block) => `${block}\nexport class Account extends Persistent { sendStatement(month: string) {} }`],
  [
    "record.md",
    "followRecord",
    prepend(`${CLIENT_IMPORTS} declare const directory: string, operatorCredential: string, savedCursor: RecordCursor;
      declare function save(turns: RecordedTurn[], cursor: RecordCursor): Promise<void>;`),
  ],
  [
    "tasks.md",
    "enqueueTask",
    (block) => {
      const [imports, creation, enqueuing, handler] = block.split("\n\n");
      const order = `export class Order extends Persistent {\n${handler!.replace("{ ... }", "{}")}}`;
      return createRootContext(
        `${imports} type Charge = { card: string; cents: number };\n${order}`,
        () => `charges?: Ref<TaskQueue<Charge, string>>;
          async run(card: string, cents: number, order: Ref<Order>) {\n${creation}\n${enqueuing}\n}`,
      )(block);
    },
  ],
  [
    "tasks.md",
    "consumeTasks",
    prepend(`${CLIENT_IMPORTS} import type { TaskQueue } from "vatline/tasks";
      type Charge = { card: string; cents: number };
      declare const client: Client, workerFacet: Awaited<ReturnType<TaskQueue<Charge, string>["createWorkerFacet"]>>;
      declare const provider: { charge(charge: Charge, options: { idempotencyKey: string }): Promise<{ isDeclined: boolean; receipt: string }> };`),
  ],
  [
    "typescript-client.md",
    "prepareCall",
    prepend(`${CLIENT_IMPORTS} import type { Account } from "./app.js";
      declare const client: Client, account: Ref<Account>, payee: Ref<Account>, order: { account: string; id: string };
      declare function saveOrder(value: typeof order): Promise<void>;`),
  ],
  ["upgrades.md", "static migrations", addRoot(`import { Counter, type Migrations } from "vatline";`)],
];

/** The application of `browser-client.md`. Other pages import that of `vatline init`. */
export const SHOP_SOURCE = `${APPLICATION_IMPORTS}
export class Order extends Persistent { static queries = ["getStatus"]; getStatus() { return "paid"; } }
export default class Shop extends Persistent { checkOut(card: string) { return create(Order, []); } }`;
