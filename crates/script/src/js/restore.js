// Undoes changes of a field's value in place, because the caller of a tried call can hold any part of that value.

import { host } from "vatline:host";

const { assign, getPrototypeOf, isExtensible, isFrozen, keys } = Object;

/** Returns the children of `object`, and a function that restores its contents if they can change. */
function captureObject(object) {
  if (Array.isArray(object) && isExtensible(object)) {
    const elements = object.slice();
    const restore = () => {
      object.length = 0;
      assign(object, elements).length = elements.length;
    };
    return [elements, restore];
  }
  if (object instanceof Map || object instanceof Set) {
    const entries = [...object.entries()];
    // An entry that is inserted in the usual way is new to an iterator, which would visit it again.
    const pins = host.pinMapEntries(object);
    const restore = () => {
      object.clear();
      entries.forEach(([key, value], index) => host.restoreMapEntry(pins[index], key, value));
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
  return [keys(properties).map((key) => properties[key].value), isFrozen(object) ? undefined : restore];
}

/** Returns a function that gives every object that is reachable from `root` its current contents again. */
export function captureState(root) {
  const objects = new Set([root]);
  const states = [];
  for (const object of objects) {
    if (host.isHostObject(object)) continue;
    const [children, restore] = captureObject(object);
    for (const child of children) if (typeof child === "object" && child !== null) objects.add(child);
    if (restore) states.push([object, restore, getPrototypeOf(object), isExtensible(object)]);
  }
  return () => {
    for (const [object, restore, prototype, wasExtensible] of states) {
      host.unfreezeObject(object);
      Object.setPrototypeOf(object, prototype);
      restore();
      if (!wasExtensible) Object.preventExtensions(object);
    }
  };
}
