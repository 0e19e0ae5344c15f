import { TaskFailure, assertEqual, assertRejects, test, type TestCluster } from "vatline/test";

import type Store from "./app.ts";

async function openStore(cluster: TestCluster) {
  const store = cluster.getRoot<Store>();
  const { storefront, charges } = await store.openStore();
  await store.addProduct("Blue Blues", 1500, 2);
  await store.addProduct("Red Train", 900, 1);
  return { storefront, charges, account: await storefront.signUp("Ada") };
}

test("a search finds each product once, by the start of any word", async (cluster) => {
  const { storefront } = await openStore(cluster);
  const searchTitles = async (text: string) => (await cluster.query(storefront).searchProducts(text)).map(({ title }) => title);
  assertEqual(await Promise.all(["BLU", "tr", "rain", ""].map(searchTitles)), [["Blue Blues"], ["Red Train"], [], ["Blue Blues", "Red Train"]]);
});

test("a customer cannot change the stock or settle an order", async (cluster) => {
  const { storefront, account } = await openStore(cluster);
  const [{ product }] = await storefront.searchProducts("red");
  await assertRejects(product.addStock(1), "method_not_allowed");
  await assertRejects(storefront.getProduct("Red Train"), "method_not_allowed");
  await assertRejects(account.handleTaskOutcome("id", { status: "succeeded", value: "" }), "method_not_allowed");
});

test("the live stock follows a paid and a declined order through a failover", async (cluster) => {
  const { storefront, charges, account } = await openStore(cluster);
  const [{ product, title }] = await storefront.searchProducts("blue");
  const stock = cluster.watch(product).getStock();
  assertEqual((await stock.next()).value, 2);
  await account.checkOut(title, "tok_valid");
  await account.checkOut(title, "tok_declined");
  await assertRejects(account.checkOut(title, "tok_valid"), "counter_out_of_bounds");
  assertEqual((await stock.next()).value, 0);

  await cluster.crashNode((await cluster.locate(product)).leader);
  await cluster.runTasks(charges, ({ card }) => (card === "tok_valid" ? "receipt" : Promise.reject(new TaskFailure("declined"))));
  assertEqual((await stock.next()).value, 1);
  assertEqual((await account.getOverview()).orders.map(({ status }) => status), ["paid", "declined"]);
});
