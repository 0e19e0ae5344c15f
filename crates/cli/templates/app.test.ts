import { assertEqual, assertRejects, test } from "vatline/test";

import type Bank from "./app.js";

test("a payment moves money completely or not at all", async (cluster) => {
  const bank = cluster.getRoot<Bank>();
  const ada = await bank.openAccount("Ada");
  const bob = await bank.openAccount("Bob");
  await ada.deposit(100);

  await ada.pay(bob, 30);
  await assertRejects(ada.pay(bob, 500), "counter_out_of_bounds");

  assertEqual(await ada.getBalance(), 70);
  assertEqual(await bob.getBalance(), 30);
});
