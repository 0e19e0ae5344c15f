// Bundles page.ts, and serves it with the directory `public`. Any static host can serve the same files.
//
//     STOREFRONT_TOKEN=vt1_... npx tsx serve.ts PORT NODE_URL...

/// <reference types="node" />
import { fileURLToPath } from "node:url";
import { context } from "esbuild";

const [port, ...nodeUrls] = process.argv.slice(2);
const bundler = await context({
  absWorkingDir: fileURLToPath(new URL(".", import.meta.url)),
  entryPoints: ["page.ts"],
  bundle: true,
  format: "esm",
  outdir: "public",
  write: false,
  define: { STOREFRONT_TOKEN: JSON.stringify(process.env.STOREFRONT_TOKEN), NODE_URLS: JSON.stringify(nodeUrls) },
});
await bundler.serve({ host: "127.0.0.1", port: Number(port), servedir: "public" });
console.log(`http://127.0.0.1:${port}`);
