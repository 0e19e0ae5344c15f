// Runs the `vatline` binary. `VATLINE_BINARY` overrides the debug build of the workspace.

import { randomInt } from "node:crypto";
import { createServer } from "node:net";
import { resolve } from "node:path";

export const BINARY =
  process.env.VATLINE_BINARY ?? resolve("../..", process.env.CARGO_TARGET_DIR ?? "target", "debug/vatline");

function isPortFree(port: number): Promise<boolean> {
  const server = createServer();
  return new Promise((resolve) => {
    server.on("error", () => resolve(false)).listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}

/** Returns the first of `portCount` free ports, below the range that the system assigns to outgoing connections. */
export async function findFreePorts(portCount: number): Promise<number> {
  for (;;) {
    const basePort = randomInt(15_000, 15_990);
    const results = await Promise.all(Array.from({ length: portCount }, (_, index) => isPortFree(basePort + index)));
    if (results.every(Boolean)) return basePort;
  }
}
