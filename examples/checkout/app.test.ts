import { TaskFailure, assertEqual, assertRejects, test, type TestCluster } from "vatline/test";

import { CHARGE_TIMEOUT_MS, type default as Shop } from "./app.ts";

async function placeOrder(cluster: TestCluster) {
  const shop = cluster.getRoot<Shop>();
  const { storefront, charges } = await shop.openShop();
  await shop.addStock(1);
  return { storefront, charges, order: await storefront.checkOut("4242") };
}

test("only an order that commits is charged", async (cluster) => {
  const { storefront, charges, order } = await placeOrder(cluster);
  await assertRejects(storefront.checkOut("1111"), "counter_out_of_bounds");
  assertEqual(await cluster.runTasks(charges, ({ card }) => `receipt for ${card}`), 1);
  assertEqual([await order.getStatus(), await storefront.getStock()], ["paid", 0]);
});

test("a declined card returns the stock", async (cluster) => {
  const { storefront, charges, order } = await placeOrder(cluster);
  await cluster.runTasks(charges, () => Promise.reject(new TaskFailure("declined")));
  assertEqual([await order.getStatus(), await storefront.getStock()], ["declined", 1]);
});

test("a charge is repeated under one key, and its late result arrives", async (cluster) => {
  const [{ storefront, charges, order }, keys] = [await placeOrder(cluster), [] as string[]];
  const chargeCard = (_: unknown, { idempotencyKey }: { idempotencyKey: string }) => {
    if (keys.push(idempotencyKey) === 1) throw new Error("the provider does not answer");
    return "receipt";
  };
  assertEqual([await cluster.runTasks(charges, chargeCard), await cluster.runTasks(charges, chargeCard)], [1, 0]);
  await cluster.advanceTime(CHARGE_TIMEOUT_MS);
  assertEqual([await order.getStatus(), await storefront.getStock()], ["delayed", 0]);
  await cluster.runTasks(charges, chargeCard);
  assertEqual([await order.getStatus(), keys], ["paid", [keys[0], keys[0]]]);
});
