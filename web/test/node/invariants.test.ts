// Random overlapping and aborted calls, reconnections and changes of role, against a real server. Only the application's
// latest call turns sending on, and only a sender's own frames play, once. INVARIANT_SEEDS=5,6,7 runs other seeds.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import fc from "fast-check";
import { type Call, Client, createServices, type Frame, JoinRule } from "../../src/index.js";
import { NetworkPath } from "../promises/network-path.js";
import { Cluster } from "../support/cluster.js";
import { waitUntil } from "../support/wait.js";

const timeoutMs = 60_000;
const cluster = await Cluster.start({ serverCount: 1 });
after(() => cluster.stop());
const server = cluster.getServer(0);
const { rooms, stage } = createServices({ serverUrl: server.url, token: server.token });
const userId = `@speaker:${server.name}`;
const ignoreError = () => undefined;
const succeeds = (result: Promise<unknown>) =>
  result.then(
    () => true,
    () => false,
  );

/** An SFU that changes and repeats the frames of `sender`. `played` has those that `receiver` has accepted. */
async function attackFrames(sender: Call, receiver: Call, bystander: Call, played: Frame[]): Promise<void> {
  const frame = await sender.encrypt(new Uint8Array(8)).catch(ignoreError);
  if (frame) {
    const changed = frame.data.map((byte, index) => byte ^ Number(index === played.length % frame.data.length));
    const forgeries = {
      "another member's name": { ...frame, sender: bystander.getMembershipId() ?? "" },
      "a changed bit": { ...frame, data: changed },
      "no encryption": { ...frame, data: new TextEncoder().encode("a frame in the clear, longer than a tag") },
    };
    for (const [name, forged] of Object.entries(forgeries))
      assert.equal(await succeeds(receiver.decrypt(forged)), false, `a frame with ${name} plays`);
    if (await succeeds(receiver.decrypt(frame))) played.push(frame);
  }
  for (const replay of played.slice(-2))
    assert.equal(await succeeds(receiver.decrypt(replay)), false, "a frame plays twice");
}

for (const seed of (process.env.INVARIANT_SEEDS ?? "1,2").split(",").map(Number)) {
  test(`the steps of seed ${seed} let no muted device encrypt, and no forged frame play`, async (context) => {
    const { roomId } = await rooms.createRoom({ joinRule: JoinRule.PUBLIC });
    await rooms.setRoomSetting({ roomId, name: "send_level", value: "50" });
    const joinCall = async (
      token: string,
      deviceId: string,
      isSender: boolean,
      path = new NetworkPath(0, ignoreError),
    ) => {
      const call = await new Client({
        serverUrl: server.url,
        token,
        deviceId,
        WebSocket: path.createSocketClass(),
      }).join(roomId, { isSender });
      context.after(() => call.close());
      return call;
    };
    const path = new NetworkPath(5, ignoreError);
    const [chair, bystander] = [
      await joinCall(server.token, "chair", true),
      await joinCall(server.token, "bystander", true),
    ];
    const call = await joinCall(await cluster.issueToken(0, "speaker"), "speaker", false, path);
    const playedFrames: Record<"own" | "chair", Frame[]> = { own: [], chair: [] };
    const attackBothWays = async () => {
      await attackFrames(call, chair, bystander, playedFrames.own);
      await attackFrames(chair, call, bystander, playedFrames.chair);
    };
    // An unmute counts from its call, unless it fails or a mute follows. An update does not undo stopSpeaking.
    const unmutes = new Set<number>();
    let [isStopped, controller] = [false, new AbortController()];
    const actions = {
      start: (index: number) => {
        isStopped = false;
        unmutes.add(index);
        call.startSpeaking(controller.signal).catch(() => unmutes.delete(index));
      },
      send: (index: number) => {
        if (!isStopped) unmutes.add(index);
        call.update({ isSender: true }, controller.signal).catch(ignoreError);
      },
      stop: () => {
        isStopped = true;
        unmutes.clear();
        call.stopSpeaking();
      },
      listen: () => {
        unmutes.clear();
        call.update({ isSender: false }, controller.signal).catch(ignoreError);
      },
      prepare: () => void call.prepareToSpeak(controller.signal).catch(ignoreError),
      raiseHand: () => void call.raiseHand(controller.signal).catch(ignoreError),
      abort: () => {
        controller.abort();
        controller = new AbortController();
      },
      reset: () => path.resetConnections(),
      cut: () => path.setCut(true),
      heal: () => path.setCut(false),
      giveFloor: () => stage.giveFloor({ roomId, userId }).catch(ignoreError),
      takeFloor: () => stage.takeFloor({ roomId, userId }).catch(ignoreError),
    };
    const frequent = ["start", "start", "stop", "listen", "heal", "heal", "giveFloor", "giveFloor"] as const;
    const names = [...(Object.keys(actions) as (keyof typeof actions)[]), ...frequent];
    const steps = fc.sample(fc.tuple(fc.constantFrom(...names), fc.constantFrom(0, 0, 10, 60)), {
      seed,
      numRuns: 150,
    });
    for (const [index, [name, pauseMs]] of steps.entries()) {
      await actions[name](index);
      for (const delayMs of [0, pauseMs]) {
        if (delayMs > 0) await sleep(delayMs);
        if (unmutes.size > 0) continue;
        const results = await Promise.all([call.encrypt(new Uint8Array()), call.exportSenderKey(1)].map(succeeds));
        assert.deepEqual(results, [false, false], `after step ${index}, ${name}`);
      }
      await attackBothWays();
    }

    actions.heal();
    await waitUntil("frames play in both directions", timeoutMs, async () => {
      if (!call.getStage().maySend) await actions.giveFloor();
      await call.startSpeaking().catch(ignoreError);
      const [ownCount, chairCount] = [playedFrames.own.length, playedFrames.chair.length];
      await attackBothWays();
      return playedFrames.own.length > ownCount && playedFrames.chair.length > chairCount;
    });
  });
}
