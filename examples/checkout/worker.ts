// Charges the orders of `app.ts`. It holds only the facet `charges` from `openShop`, and can be killed at any time.
//
//     CHARGES_TOKEN=vt1_... npx tsx worker.ts CLUSTER_DIRECTORY PROVIDER_URL

/// <reference types="node" />
import { Client, TaskFailure, loadClientConfig } from "vatline/client";

import type { ChargeQueue } from "./app.ts";

const [clusterDirectory, providerUrl] = process.argv.slice(2);
const client = new Client(await loadClientConfig(clusterDirectory));
await client.consumeTasks(
  client.getRef<ChargeQueue>(process.env.CHARGES_TOKEN!),
  async (charge, { idempotencyKey }) => {
    const request = { method: "POST", headers: { "idempotency-key": idempotencyKey }, body: JSON.stringify(charge) };
    const response = await fetch(providerUrl, { ...request, signal: AbortSignal.timeout(60_000) });
    if (response.status === 402) throw new TaskFailure(await response.text());
    if (!response.ok) throw new Error(`the provider answered with status=${response.status}`);
    return response.text();
  },
  { leaseMs: 2000 },
);
