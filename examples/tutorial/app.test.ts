import { assertEqual, assertRejects, test } from "vatline/test";

import Market, { RENTAL_MS } from "./app.js";

test("a rental is paid in full and ends on time", async (cluster) => {
  const market = cluster.getRoot<Market>();
  const [ada, bob] = await Promise.all([market.openAccount("Ada"), market.openAccount("Bob")]);
  await market.addFilm("Metropolis", "films/metropolis.mp4", 4, ada);
  const film = await market.findFilm("Metropolis");

  await assertRejects(film.rent(bob), "counter_out_of_bounds");
  assertEqual(await ada.getBalance(), 0);
  await assertRejects(film.watch(), "method_not_allowed");

  await bob.deposit(10);
  const ticket = await film.rent(bob);
  assertEqual([await ada.getBalance(), await bob.getBalance()], [4, 6]);

  await cluster.crashNode((await cluster.locate(film)).leader);
  await cluster.advanceTime(RENTAL_MS - 1);
  assertEqual(await ticket.watch(), "films/metropolis.mp4");
  await cluster.advanceTime(1);
  await assertRejects(ticket.watch(), "reference_revoked");
});
