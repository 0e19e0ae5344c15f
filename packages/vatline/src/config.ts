import { readFile } from "node:fs/promises";
import { join } from "node:path";

/** The content of `client.json` in a cluster's directory. It contains no secret. */
export interface ClientConfig {
  /** Nodes from which the client learns the others, with their `host:port` for the binary protocol. */
  seeds: { id: number; address: string }[];
  /** The certificate of the cluster's certificate authority, in PEM. */
  ca_certificate: string;
}

/** Reads `client.json` from `clusterDirectory`. */
export async function loadClientConfig(clusterDirectory: string): Promise<ClientConfig> {
  const path = join(clusterDirectory, "client.json");
  try {
    return validateClientConfig(JSON.parse(new TextDecoder().decode(await readFile(path))));
  } catch (cause) {
    throw new Error(`cannot load the client configuration in ${path}: ${(cause as Error).message}`, { cause });
  }
}

export function validateClientConfig(config: ClientConfig): ClientConfig {
  if (!Array.isArray(config?.seeds) || config.seeds.length === 0) {
    throw new TypeError("seeds must name at least one node");
  }
  for (const { id, address } of config.seeds) {
    const port = Number(/^.+:(\d+)$/.exec(address)?.[1]);
    if (!Number.isInteger(id) || !(port >= 1 && port <= 65_535)) {
      const requirement = "must have an integer id and a host:port address, with a port from 1 to 65535";
      throw new TypeError(`seed with id=${id} and address=${address} ${requirement}`);
    }
  }
  if (!`${config.ca_certificate}`.includes("BEGIN CERTIFICATE")) {
    throw new TypeError("ca_certificate must be a certificate in PEM");
  }
  return config;
}
