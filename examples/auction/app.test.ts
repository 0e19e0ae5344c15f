import { assertEqual, assertRejects, test, type TestCluster } from "vatline/test";

import { EXTENSION_MS, type default as AuctionHouse } from "./app.js";

const WEEK_MS = 7 * 24 * 3_600_000;

async function startAuction(cluster: TestCluster) {
  const house = cluster.getRoot<AuctionHouse>();
  const [seller, ada, bob] = await Promise.all([0, 100, 100].map((balance) => house.register(balance)));
  return { seller, ada, bob, auction: await seller.sell("clock", 10, WEEK_MS) };
}

test("the highest bidder wins, and the other is refunded", async (cluster) => {
  const { seller, ada, bob, auction } = await startAuction(cluster);
  await ada.placeBid(auction, 10);
  await assertRejects(bob.placeBid(auction, 10), "application_error", "minimum=11");
  await bob.placeBid(auction, 25);
  await cluster.drainMessages();
  assertEqual(await ada.getStatement(), { balance: 100, items: [], notices: ["outbid on clock"] });

  await cluster.advanceTime(WEEK_MS);
  assertEqual(await bob.getStatement(), { balance: 75, items: ["clock"], notices: ["won clock"] });
  assertEqual(await seller.getStatement(), { balance: 25, items: [], notices: ["sold clock"] });
  await assertRejects(ada.placeBid(auction, 50), "application_error", "has ended");
});

test("a late bid extends the auction", async (cluster) => {
  const { ada, auction } = await startAuction(cluster);
  await cluster.advanceTime(WEEK_MS - 1);
  await ada.placeBid(auction, 10);
  const deadline = new Date(cluster.getTime() + EXTENSION_MS);

  await cluster.advanceTime(EXTENSION_MS - 1);
  assertEqual(await cluster.query(auction).getStatus(), { highestAmount: 10, deadline, closeTime: undefined });
  await cluster.advanceTime(WEEK_MS);
  assertEqual((await auction.getStatus()).closeTime, deadline);
});

test("a member can neither close an auction nor bid without paying", async (cluster) => {
  const { ada, auction } = await startAuction(cluster);
  await assertRejects(auction.close(), "method_not_allowed");
  await assertRejects(auction.acceptBid({ bidder: ada, amount: 10 }), "method_not_allowed");
  await assertRejects(ada.placeBid(auction, 101), "application_error", "exceeds balance=100");
  await assertRejects(ada.placeBid(auction, -5), "application_error", "minimum=10");
});

test("the timer fires exactly once after a power loss of all nodes", async (cluster) => {
  const { seller, auction } = await startAuction(cluster);
  const { replicas } = await cluster.locate(auction);
  for (const nodeId of replicas) await cluster.crashNode(nodeId);
  for (const nodeId of replicas) await cluster.restartNode(nodeId);

  await cluster.advanceTime(2 * WEEK_MS);
  assertEqual(await seller.getStatement(), { balance: 0, items: ["clock"], notices: ["no bid on clock"] });
});
