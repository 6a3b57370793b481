// A UDP relay on loopback between two peer connections, which drops media packets.

import { createSocket } from "node:dgram";
import { once } from "node:events";

/** One packet in each run of this many of an RTP stream is dropped, which is 2%. */
const lossPeriod = 50;
const paddingBit = 0x20;

export class LossyRelay {
  droppedCount = 0;
  mediaPacketCount = 0;
  /** Leaves out padding, with which Chromium probes the bandwidth even while it sends no frame. */
  framePacketCount = 0;
  readonly #packetCounts = new Map<number, number>();
  readonly #sockets = [createSocket("udp4"), createSocket("udp4")] as const;
  readonly #peerPorts = [0, 0];

  static async start(): Promise<LossyRelay> {
    const relay = new LossyRelay();
    for (const [side, socket] of relay.#sockets.entries()) {
      const otherSide = 1 - side;
      socket.on("message", (packet) => {
        const port = relay.#peerPorts[side];
        if (port && !relay.#isLost(packet)) relay.#sockets[otherSide]?.send(packet, port, "127.0.0.1");
      });
      await once(socket.bind(0, "127.0.0.1"), "listening");
    }
    return relay;
  }

  /** Replaces the candidates in the description of one side with the relay's socket for that side. */
  rewriteDescription(side: 0 | 1, sdp: string): string {
    const port = /^a=candidate:\S+ 1 udp \d+ 127\.0\.0\.1 (\d+)/im.exec(sdp)?.[1];
    if (!port) throw new Error(`the description has no UDP candidate on loopback:\n${sdp}`);
    this.#peerPorts[side] = Number(port);
    const socket = this.#sockets[side];
    const candidate = `a=candidate:1 1 udp 2122260223 127.0.0.1 ${socket.address().port} typ host\r\n`;
    return sdp.replaceAll(/^a=candidate:.*\r\n/gm, "").replace(/^a=ice-ufrag/m, `${candidate}$&`);
  }

  close(): void {
    for (const socket of this.#sockets) socket.close();
  }

  #isLost(packet: Buffer): boolean {
    // RFC 7983 and RFC 5761 tell RTP from STUN, DTLS and RTCP.
    const payloadType = packet.readUint8(1) & 0x7f;
    if (packet.readUint8(0) >> 6 !== 2 || (payloadType >= 64 && payloadType < 96)) return false;
    const source = packet.readUint32BE(8);
    const index = this.#packetCounts.get(source) ?? 0;
    this.#packetCounts.set(source, index + 1);
    this.mediaPacketCount++;
    if ((packet.readUint8(0) & paddingBit) === 0) this.framePacketCount++;
    const isLost = index % lossPeriod === (17 * Math.floor(index / lossPeriod) + 23) % lossPeriod;
    this.droppedCount += Number(isLost);
    return isLost;
  }
}
