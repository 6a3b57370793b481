import type { TestContext } from "node:test";
import type * as writeEpoch from "../../src/write-epoch.js";

/** Simulates the pages of one tab. Every page receives each event, and the newest one does last. */
export function simulateTab(context: TestContext, userAgent = "Chrome/140.0") {
  const items = new Map<string, string>();
  const sessionStorage = {
    getItem: (key: string) => items.get(key) ?? null,
    setItem: items.set.bind(items),
    removeItem: items.delete.bind(items),
  };
  const target = new EventTarget();
  const globals = { sessionStorage, navigator: { userAgent }, addEventListener: target.addEventListener.bind(target) };
  for (const [name, value] of Object.entries(globals)) {
    const original = Object.getOwnPropertyDescriptor(globalThis, name);
    Object.defineProperty(globalThis, name, { value, configurable: true });
    context.after(() =>
      original ? Object.defineProperty(globalThis, name, original) : Reflect.deleteProperty(globalThis, name),
    );
  }
  const sendEvent = (type: string) => target.dispatchEvent(Object.assign(new Event(type), { persisted: true }));
  // A new query gives a new instance of the module.
  const loadPage = async () =>
    (await import(`../../src/write-epoch.js?load=${crypto.randomUUID()}`)) as typeof writeEpoch;
  const reloadPage = () => {
    sendEvent("pagehide");
    return loadPage();
  };
  return { items, sendEvent, loadPage, reloadPage };
}

export function parseWrite(write?: writeEpoch.Write) {
  const query = new URLSearchParams(write?.query);
  return { clientId: query.get("client"), epoch: BigInt(query.get("epoch") ?? -1) };
}
