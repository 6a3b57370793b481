import { generateKeyPairSync, sign } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";

/** An OpenID Connect provider on loopback, with one RSA key. */
export class IdentityProvider {
  readonly audience = "rollcall";
  readonly #keys = generateKeyPairSync("rsa", { modulusLength: 2048 });
  readonly #server = createServer(({ url }, response) => {
    const key = { ...this.#keys.publicKey.export({ format: "jwk" }), kid: "first", use: "sig", alg: "RS256" };
    const document = url === "/keys" ? { keys: [key] } : { issuer: this.issuer, jwks_uri: `${this.issuer}/keys` };
    response.setHeader("Content-Type", "application/json").end(JSON.stringify(document));
  });

  static async start(): Promise<IdentityProvider> {
    const provider = new IdentityProvider();
    await once(provider.#server.listen(0, "127.0.0.1"), "listening");
    return provider;
  }

  get issuer(): string {
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  issueToken(subject: string): string {
    const claims = { iss: this.issuer, aud: this.audience, sub: subject, exp: Math.floor(Date.now() / 1_000) + 3_600 };
    const signed = [{ alg: "RS256", kid: "first", typ: "JWT" }, claims]
      .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
      .join(".");
    return `${signed}.${sign("sha256", Buffer.from(signed), this.#keys.privateKey).toString("base64url")}`;
  }

  stop(): void {
    this.#server.close().closeAllConnections();
  }
}
