// The module "vatline". Each function is implemented by the host.

import { host } from "vatline:host";

export const { create, destroy, facet, getRef, isSameObject, revoke, send } = host;

export class Persistent {
  constructor() {
    return host.adoptInstance(new.target);
  }
}

export class Counter {
  constructor(value = 0, { min, max } = {}) {
    return host.newCounter(value, min, max);
  }
}

export class PersistentMap {
  constructor() {
    return host.newMap();
  }

  scan({ start, end, limit, reverse } = {}) {
    return host.mapScan.call(this, start, end, limit, Boolean(reverse));
  }
}

export class PersistentList {
  constructor() {
    return host.newList();
  }
}

function defineMethods({ prototype }, methods) {
  for (const [name, value] of Object.entries(methods)) Object.defineProperty(prototype, name, { value });
}

defineMethods(Counter, { add: host.counterAdd, get: host.counterGet, set: host.counterSet });
defineMethods(PersistentMap, {
  get: host.mapGet,
  has: host.mapHas,
  set: host.mapSet,
  delete: host.mapDelete,
  getSize: host.mapGetSize,
});
defineMethods(PersistentList, { append: host.listAppend, getLength: host.listGetLength, slice: host.listSlice });
