import type { Ref } from "vatline";
import { assertEqual, assertRejects, test, type TestCluster } from "vatline/test";

import type Exchange from "./app.js";
import type { Amount, Wallet } from "./app.js";

const GOLD = { asset: "gold", quantity: 3 };
const SILVER = { asset: "silver", quantity: 200 };

/** A maker offers `GOLD` for `SILVER`, and each of two takers has `SILVER`. */
async function setUpOffer(cluster: TestCluster) {
  const root = cluster.getRoot<Exchange>();
  const exchange = await root.createTraderFacet();
  const openWallet = async (amount: Amount) => {
    const wallet = await exchange.openWallet();
    await wallet.deposit(await root.mint(amount));
    return wallet;
  };
  const [maker, taker, rival] = await Promise.all([GOLD, SILVER, SILVER].map(openWallet));
  const cancellation = await exchange.makeOffer(await maker.withdraw(GOLD), SILVER, await maker.createDepositFacet());
  const [{ offer }] = await cluster.query(exchange).listOffers();
  return { exchange, maker, taker, rival, offer, cancellation };
}

function getHoldings(wallet: Ref<Wallet>) {
  return Promise.all([wallet.getQuantity("gold"), wallet.getQuantity("silver")]);
}

test("accepting an offer swaps both sides", async (cluster) => {
  const { exchange, maker, taker, offer, cancellation } = await setUpOffer(cluster);
  await offer.accept(await taker.withdraw(SILVER), await taker.createDepositFacet());

  assertEqual(await getHoldings(maker), [0, 200]);
  assertEqual(await getHoldings(taker), [3, 0]);
  assertEqual(await exchange.listOffers(), []);
  await assertRejects(cancellation.cancel(), "application_error", "is closed");
});

test("a wrong payment is not consumed", async (cluster) => {
  const { taker, offer } = await setUpOffer(cluster);
  const payment = await taker.withdraw({ asset: "silver", quantity: 199 });
  await assertRejects(offer.accept(payment, taker), "application_error", "expected 200 silver");

  await taker.deposit(payment);
  await assertRejects(taker.deposit(payment), "application_error", "already been redeemed");
  assertEqual(await getHoldings(taker), [0, 200]);
});

test("each reference allows only its own methods", async (cluster) => {
  const { exchange, maker, taker, offer, cancellation } = await setUpOffer(cluster);
  await assertRejects(exchange.mint(GOLD), "method_not_allowed");
  await assertRejects(offer.cancel(), "method_not_allowed");
  await assertRejects((await taker.createDepositFacet()).withdraw(SILVER), "method_not_allowed");
  await assertRejects(taker.deposit(maker as never), "invalid_argument");

  await cancellation.cancel();
  assertEqual(await getHoldings(maker), [3, 0]);
  await assertRejects(offer.accept(await taker.withdraw(SILVER), taker), "reference_revoked");
});

test("one of two takers wins while the offer's leader crashes", async (cluster) => {
  const { maker, taker, rival, offer } = await setUpOffer(cluster);
  const takers = [taker, rival];
  const payments = await Promise.all(takers.map((wallet) => wallet.withdraw(SILVER)));
  const { leader } = await cluster.locate(offer);

  const attempts = Promise.allSettled(takers.map((wallet, index) => offer.accept(payments[index], wallet)));
  await cluster.crashNode(leader);
  const statuses = (await attempts).map(({ status }) => status);
  await cluster.restartNode(leader);

  assertEqual(statuses.toSorted(), ["fulfilled", "rejected"]);
  const [winnerIndex, loserIndex] = [statuses.indexOf("fulfilled"), statuses.indexOf("rejected")];
  await takers[loserIndex].deposit(payments[loserIndex]);
  assertEqual(await getHoldings(maker), [0, 200]);
  assertEqual(await getHoldings(takers[winnerIndex]), [3, 0]);
  assertEqual(await getHoldings(takers[loserIndex]), [0, 200]);
});
