import type { Client, Member } from "@rollcall/client";

interface Pin {
  readonly userId: string;
  readonly deviceId: string;
  readonly identityKey: number[];
}

type DeviceName = Pick<Member, "userId" | "deviceId">;

const storageKey = "pins";

/** The identities that this browser has pinned. It keeps local storage and a Client in step. */
export class PinStore {
  #pins: Pin[] = [];

  constructor(private readonly client: Client) {
    this.#applyPins(loadPins());
    // Another tab has changed them.
    addEventListener("storage", ({ key }) => key === storageKey && this.#applyPins(loadPins()));
  }

  isPinned(device: DeviceName): boolean {
    return this.#pins.some((pin) => isSameDevice(pin, device));
  }

  /** Without `identityKey`, it removes the pin. */
  setPin({ userId, deviceId }: DeviceName, identityKey: Uint8Array | undefined): void {
    const pins = loadPins().filter((pin) => !isSameDevice(pin, { userId, deviceId }));
    if (identityKey) pins.push({ userId, deviceId, identityKey: [...identityKey] });
    localStorage.setItem(storageKey, JSON.stringify(pins));
    this.#applyPins(pins);
  }

  #applyPins(pins: Pin[]): void {
    const removed = this.#pins.filter((previous) => !pins.some((pin) => isSameDevice(pin, previous)));
    this.#pins = pins;
    for (const pin of removed) this.client.unpinIdentity(pin.userId, pin.deviceId);
    for (const pin of pins) this.client.pinIdentity(pin.userId, pin.deviceId, Uint8Array.from(pin.identityKey));
  }
}

function loadPins(): Pin[] {
  return JSON.parse(localStorage.getItem(storageKey) ?? "[]") as Pin[];
}

function isSameDevice(left: DeviceName, right: DeviceName): boolean {
  return left.userId === right.userId && left.deviceId === right.deviceId;
}
