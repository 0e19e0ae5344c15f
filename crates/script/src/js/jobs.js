// The module "vatline:jobs", which only the compiler's `jobs.ts` can import. See `execution/jobs.rs`.

import { host } from "vatline:host";

export const { authorizeJob, countObjects, createInVat, listObjects, listVats, measureValue, resolveObject } = host;
