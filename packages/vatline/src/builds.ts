// One program can load both the ES module and the CommonJS build of this package. They must accept each other's values.

/** Makes `instanceof errorClass` true for an instance of the class with this `name` in either build. */
export function shareErrorClass(errorClass: abstract new (...args: never[]) => Error, name: string): void {
  const brand = Symbol.for(`vatline.${name}`);
  Object.defineProperty(errorClass.prototype, brand, { value: true });
  Object.defineProperty(errorClass, Symbol.hasInstance, {
    value(this: typeof errorClass, value: unknown): boolean {
      // A subclass inherits this method.
      return this === errorClass ? brand in Object(value) : Object.prototype.isPrototypeOf.call(this.prototype, value as object);
    },
  });
}

/** Returns the one map with this `name` that both builds use. */
export function shareWeakMap<Value>(name: string): WeakMap<object, Value> {
  return ((globalThis as Record<symbol, WeakMap<object, Value> | undefined>)[Symbol.for(`vatline.${name}`)] ??= new WeakMap());
}
