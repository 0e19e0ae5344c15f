// The module "vatline". Each function is implemented by the host.

import { host } from "vatline:host";

export const { create, destroy, facet, getRef, getRefStatus, isSameObject, replaceRef, revoke, send, tryCall } = host;
export const { cancelTimer, sendLater } = host;

export async function startJob(root, objectClass, method, args = [], options = undefined) {
  const job = await host.createJob(root, objectClass, method, args, options);
  return await job.createFacet();
}

export class Persistent {
  constructor() {
    return host.adoptInstance(new.target);
  }

  /** See `BASE_MIGRATION_PROPERTY` in the `bundle` crate. */
  get "#migrates base classes"() {
    return host.migratesBaseClasses(this);
  }
}

export class Counter {
  constructor(value = 0, bounds = undefined) {
    return host.newCounter(value, bounds);
  }
}

export class PersistentMap {
  constructor(...surplus) {
    return host.newMap(...surplus);
  }
}

export class PersistentList {
  constructor(...surplus) {
    return host.newList(...surplus);
  }
}

function defineMethods({ prototype }, methods) {
  for (const [name, value] of Object.entries(methods)) Object.defineProperty(prototype, name, { value });
  for (const key of ["toJSON", "toString", Symbol.toPrimitive]) {
    Object.defineProperty(prototype, key, { value: host.refuseConversion });
  }
}

defineMethods(Counter, { add: host.counterAdd, get: host.counterGet, set: host.counterSet });
defineMethods(PersistentMap, {
  get: host.mapGet,
  has: host.mapHas,
  set: host.mapSet,
  delete: host.mapDelete,
  getSize: host.mapGetSize,
  scan: host.mapScan,
});
defineMethods(PersistentList, { append: host.listAppend, getLength: host.listGetLength, slice: host.listSlice });
