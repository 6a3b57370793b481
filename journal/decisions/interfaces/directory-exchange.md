# Checking keys after TLS, and parsing a stranger's directory

## Problem

A server with an old directory does not know its peer's new key. If TLS rejected unknown keys, it could never
learn the directory that lists them from that peer.

## Decision

TLS only proves that each end holds the key in its certificate. The newer directory is exchanged next, and then
both ends check both keys. A directory needs no trusted carrier, because the authority signed it. It is sent only
to holders of a listed key, retired and revoked ones included, so that they learn why they are refused.

The alternative, accepting retired keys for a while, does not help: the unknown key is the new one.

## What went wrong

This lets anyone make a server parse 1 MiB of TOML before the signature can be checked. I assumed that the
decoder was linear. With about 130,000 distinct unknown fields it had not finished after 40 s.

| Option | Result |
| --- | --- |
| A second, binary format for links, verified before parsing | Not built: two parsers, and files would stay slow. |
| One linear pass that refuses the first unknown or nested field (kept) | 6 ms for that input. The slowest of four 1 MiB inputs, 90,000 empty server tables, takes 166 ms. |

At most 16 directories are read at once from dialers that are not authenticated yet.

## Servers without a link

After a change, each server also contacts the servers with which it has no link, ten a second, and at other times a random one every 10 s. A server saves a
version before it uses it. While that fails, it has no link with peers that have the version. It closes its links and relays with a revoked server within
0.1 s of installing the version.
