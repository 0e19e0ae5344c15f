// The module "vatline" outside the engine. It lets a Node.js program import constants and helpers from an application.

function refuseUse(): never {
  throw new Error('objects run only inside Vatline; call them through a Client from "vatline/client"');
}

class EngineClass {
  constructor() {
    refuseUse();
  }
}

export {
  EngineClass as Counter,
  EngineClass as Persistent,
  EngineClass as PersistentList,
  EngineClass as PersistentMap,
};
export { refuseUse as create, refuseUse as destroy, refuseUse as facet, refuseUse as getRef };
export { refuseUse as getRefStatus, refuseUse as isSameObject, refuseUse as revoke };
export { refuseUse as replaceRef, refuseUse as send, refuseUse as tryCall };
export { refuseUse as cancelTimer, refuseUse as sendLater, refuseUse as startJob };
