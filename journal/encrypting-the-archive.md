# Encrypting the archive

**Problem.** A script of 12 lines read a test card number from the archive with no key: it looked for Zstandard's magic number and unpacked what followed.
Names of columns came out the same way. Only passwords and options were sealed.

**Decision.** Each block is compressed, encrypted as an age file of its own, and then signed and hashed as before. The keys are more branches of the tree that already sealed secrets,
and travel in `NAME.pem`. [The manual](../docs/operating/encryption.md) says who has which.

## Where to encrypt

| Option | Why not, or why |
|---|---|
| The store's own encryption | Whoever has the bucket's credentials reads everything, and a folder has none. |
| One age file for each object, as a wrapper of the bucket | The least code. But one key would open a segment's markers and its rows. Coordinators and every agent read other nodes' markers, so every machine would have had every row. A flipped bit would look like a wrong key, and `certs revoke` would need the key to the rows. Merged objects are read by byte range, too. |
| One age file for each block (chosen) | Three kinds of block get three keys. Hashes and signatures cover the ciphertext, and need no key. |
| The sealing package's own XChaCha20 for each block | Smaller and faster, since it has no curve. But no outside program could open the archive. |

A block grows by 226 bytes, and by 16 for each further 64 KiB. `BenchmarkEncryption` gives the time, of which the curve's share is the same for any size.

age has no call that makes its native X25519 identity from given bytes. It only parses Bech32, and the one Bech32 module at hand would have brought a Bitcoin node into the
module graph. Its Ed25519 type takes a seed, and the `age` program reads it too.

## Keys that cannot get lost

The first design drew each new master at random, as the sealing keys did. Then `certs new-key` silently outdates the copy of `ca.key` in the safe. If the desk and the standby are lost
before the primary's agents have their files, nobody can open the newest objects. For secrets that costs some passwords. For rows it is lost data.

| Option | Verdict |
|---|---|
| Tell the operator to copy `ca.key` again | A note is no fix. |
| An agent uses a key only once its twin reports it | A dead twin then blocks the rotation after a theft, and the safe's copy is still outdated. |
| A second recipient on each block, which only `ca.key` opens | Doubles the curve's work, and gives no agent its key back. |
| A master is a function of the authority's private key and the generation's id (chosen) | Every block names its id, so any copy of `ca.key` opens it. The id is drawn at random, so an old copy never makes a stolen generation again, as a counter would. |

## Whether to encrypt

A mark in the bucket would have let whoever writes there turn encryption off. One in etcd would not survive a rebuild. So it is a key of the configuration, whose absence means
encrypt, and which `tidemark upgrade` writes so that an older deployment's auditors are not locked out unawares.

## What was wrong on the way

- Two kinds of key seemed enough. But a failover's plan reads the digests of each batch, and those test a guess at a batch that has one small commit. They got a third.
- A salvage counted `key_missing` as one of its three failures, and then gave up the sync points that the archive lacked. A base snapshot after a fork did the like. So did a
  recopy and a rejoin, which took a history that could not be encrypted for a damaged one. All now wait.
- The outbox makes its own `Archive`, and its objects are delivered byte for byte. It would have written plain text.
- The multipart upload that was not write-once had been mended already, by `completeOnce` in the bucket's client.

## An independent review

These held on labs: plain and encrypted objects in one archive; a salvage without the key, which waited and lost nothing; a failover and a rejoin with no key, which needed no archive; rotations under load, and
killed ones; a revocation; a change of authority. No name of a column or a shard stood as plain bytes in the archive or the state folders.

- If a tool takes `unencrypted_archive` out of the configuration again, agents encrypt from their next start. Nothing is lost, and `doctor` names each reader that lacks a key. The guide now warns of it.
- By reading: `certs recover-key` makes the recovered key the one that writes, even if that was rotated away after a theft. A test showed it, and the same for an old holder's file that turns up after a rotation. The command now starts a new generation too, and a file counts as later than `ca.key` only if it has that one's newest key.
