/**
 * Binds the methods of `prototype` to `instance`. A reactive store, such as Vue's, calls them on a Proxy of `instance`,
 * which lacks its #private members.
 */
export function bindMethods(instance: object, prototype: object): void {
  for (const name of Object.getOwnPropertyNames(prototype)) {
    if (name === "constructor" || typeof Object.getOwnPropertyDescriptor(prototype, name)?.value !== "function")
      continue;
    const method = Reflect.get(instance, name) as () => unknown;
    Object.defineProperty(instance, name, { value: method.bind(instance), configurable: true, writable: true });
  }
}
