/// <reference types="node" />
import { readFileSync } from "node:fs";
import { Client, loadClientConfig } from "vatline/client";

import type Market from "./app.js";

const directory = process.env.VATLINE_CLUSTER ?? ".vatline/cluster";
const client = new Client(await loadClientConfig(directory));
const market = client.getRef<Market>(readFileSync(`${directory}/root.token`, "utf8").trim());

const [seller, buyer] = await Promise.all([market.openAccount("Cy"), market.openAccount("Di")]);
await market.addFilm("Nosferatu", "films/nosferatu.mp4", 3, seller);
await buyer.deposit(5);

const film = await client.query(market).findFilm("Nosferatu");
const ticket = await film.rent(buyer);
console.log(await ticket.watch(), await client.query(buyer).getBalance());
await client.close();
