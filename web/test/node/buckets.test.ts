// Both SDKs rotate their keys through buckets, against real servers.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { fromBinary } from "@bufbuild/protobuf";
import { WebSocket } from "ws";
import { decodeHex } from "../../src/bytes.js";
import { ServerFrameSchema } from "../../src/generated/rollcall/v1/device_pb.js";
import { Client } from "../../src/index.js";
import { decodeKeyRecords } from "../../src/keyring/key-records.js";
import { Cluster } from "../support/cluster.js";
import { fetchNextFrames } from "../support/frames.js";
import { waitUntil } from "../support/wait.js";

const goSenderCount = 132;
const cluster = await Cluster.start();
after(() => cluster.stop());
const go = await cluster.startGoDevices(goSenderCount, 0, 3_600_000);

test("a receiver opens the bucket records of Go and TypeScript senders without a key request", async (context) => {
  /** The kinds of the receiver's records, by sender's handle. */
  const kindsByHandle = new Map<number, string[]>();
  class RecordingSocket extends WebSocket {
    constructor(url: string, protocol: string) {
      super(url, protocol);
      this.on("message", (data: ArrayBuffer) => {
        for (const { handle, kind } of decodeKeyRecords(fromBinary(ServerFrameSchema, new Uint8Array(data))))
          kindsByHandle.set(handle, [...(kindsByHandle.get(handle) ?? []), kind]);
      });
    }
  }
  const joinCall = async (serverIndex: number, socketType: typeof WebSocket) => {
    const { url, token } = cluster.getServer(serverIndex);
    const client = new Client({ serverUrl: url, token, deviceId: "node", WebSocket: socketType });
    const call = await client.join(cluster.description.room_id, { isSender: true });
    context.after(() => call.close());
    return call;
  };
  const receiver = await joinCall(0, RecordingSocket as typeof WebSocket);
  const sender = await joinCall(1, WebSocket);

  // The first rotation enrols the receiver. Both leavers are on other servers, so its buckets stay intact.
  const countRotated = (kind: string) => [...kindsByHandle.values()].filter((kinds) => kinds.at(-1) === kind).length;
  const leavers = [goSenderCount - 1, goSenderCount - 4];
  go.sendCommand("leave", leavers[0] ?? 0);
  await waitUntil("the first rotation", 20_000, () => countRotated("plain") <= 1);
  go.sendCommand("leave", leavers[1] ?? 0);
  await waitUntil("the second rotation", 20_000, () => countRotated("bucket") === goSenderCount - 1);

  await new Promise((resolve) => setTimeout(resolve, 2_000));
  for (const { sender, hex } of await fetchNextFrames(go, goSenderCount - 4)) {
    await receiver.decrypt({ sender, data: decodeHex(hex) });
  }
  await receiver.decrypt(await sender.encrypt(new Uint8Array(1)));
  assert.equal(countRotated("bucket"), goSenderCount - 1);
});
