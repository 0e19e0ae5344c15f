// A mock payment provider. Like real ones, it pays once for each idempotency key. It prints its URL and each payment,
// and declines the card `tok_declined`.
//
//     npx tsx provider.ts [PORT]

/// <reference types="node" />
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";

const paidKeys = new Set<string>();
const server = createServer(async (request, response) => {
  const [key, payment] = [request.headers["idempotency-key"], await text(request).catch(() => undefined)];
  if (typeof key !== "string" || !payment) return response.writeHead(400).end();
  if (payment.includes('"card":"tok_declined"')) return response.writeHead(402).end("the card was declined");
  console.log(paidKeys.has(key) ? "repeated" : "paid", payment);
  paidKeys.add(key);
  return response.end();
});
server.listen(Number(process.argv[2] ?? 0), "127.0.0.1", () => {
  console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}/`);
});
