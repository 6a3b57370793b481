/** Typed events. `Events` maps each event's name to its value. */
export class Emitter<Events> {
  readonly #listeners: { [Name in keyof Events]?: Set<(value: Events[Name]) => void> } = {};

  /** Adds a listener, and returns a function that removes it. */
  on<Name extends keyof Events>(name: Name, listener: (value: Events[Name]) => void): () => void {
    const listeners = (this.#listeners[name] ??= new Set()).add(listener);
    return () => listeners.delete(listener);
  }

  hasListener(name: keyof Events): boolean {
    return Boolean(this.#listeners[name]?.size);
  }

  /** Runs each listener in a microtask of its own, so it can neither re-enter the SDK nor interrupt it by throwing. */
  emit<Name extends keyof Events>(name: Name, value: Events[Name]): void {
    const listeners = this.#listeners[name];
    for (const listener of listeners ?? []) queueMicrotask(() => listeners?.has(listener) && listener(value));
  }
}

/** A promise that its owner settles. A rejection that nobody awaits is not reported. */
export class Deferred<Value> {
  resolve!: (value: Value) => void;
  reject!: (error: Error) => void;
  readonly promise = new Promise<Value>((resolve, reject) => {
    this.resolve = resolve;
    this.reject = reject;
  });

  constructor() {
    this.promise.catch(() => undefined);
  }

  /** Returns the promise, or one that also rejects when `signal` aborts. */
  async wait(signal?: AbortSignal): Promise<Value> {
    if (!signal) return this.promise;
    signal.throwIfAborted();
    const aborted = new Deferred<never>();
    const abort = () => aborted.reject(signal.reason as Error);
    signal.addEventListener("abort", abort);
    return Promise.race([this.promise, aborted.promise]).finally(() => signal.removeEventListener("abort", abort));
  }
}
