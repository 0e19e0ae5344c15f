// Undoes changes of a field's value in place, because the caller of a tried call can hold any part of that value.

import { host } from "vatline:host";

const { assign, isFrozen, keys } = Object;

/** Returns the children of `object`, and a function that restores its contents. */
function captureObject(object) {
  if (Array.isArray(object)) {
    const elements = object.slice();
    const restore = () => {
      object.length = 0;
      assign(object, elements).length = elements.length;
    };
    return [elements, isFrozen(object) ? undefined : restore];
  }
  if (object instanceof Map || object instanceof Set) {
    const entries = [...object.entries()];
    const restore = () => {
      object.clear();
      for (const entry of entries) (object instanceof Map ? object.set : object.add).apply(object, entry);
    };
    return [entries.flat(), restore];
  }
  if (object instanceof Date) return [[], object.setTime.bind(object, object.getTime())];
  if (object instanceof Uint8Array) return [[], object.set.bind(object, object.slice())];
  const properties = Object.getOwnPropertyDescriptors(object);
  const restore = () => {
    // Deleting every property also restores their order.
    for (const key of Reflect.ownKeys(object)) Reflect.deleteProperty(object, key);
    Object.defineProperties(object, properties);
  };
  return [keys(properties).map((key) => properties[key].value), restore];
}

/** Returns a function that gives every object that is reachable from `root` its current contents again. */
export function captureState(root) {
  const objects = new Set([root]);
  const restorers = [];
  for (const object of objects) {
    if (host.isHostObject(object)) continue;
    const [children, restore] = captureObject(object);
    for (const child of children) if (typeof child === "object" && child !== null) objects.add(child);
    restorers.push(restore);
  }
  return () => restorers.forEach((restore) => restore?.());
}
