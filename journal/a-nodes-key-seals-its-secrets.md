# A node's key seals its secrets

2027-01-08

## The problem

The archive left secrets out, by a list of names. That failed in both directions. A node with a new disk had no passwords ([D4c](bugs/D4c-a-refill-on-a-new-disk.md)), and one with an old disk
had another object's ([D4l](bugs/D4l-a-swap-that-an-old-disk-missed.md)). An option called `api_key` ([D4m](bugs/D4m-a-secret-that-is-not-named-like-one.md)), `ALTER ROLE ... SET app.jwt_secret`, and every custom setting
of a session whose default called `current_setting` (G4) were in the archive in clear. Ten fixes had built eight tables to carry secrets past a refill by name.

## What was chosen

The primary logs each statement twice: an open form, and the whole. The standby's agent seals the whole with the node's key, and history keeps only that and the open form.
A base snapshot's dump is split by the same function. A refill opens both, and so needs nothing that the disk had.

| Question | Options | Chosen, and why |
|---|---|---|
| Who seals? | The extension, or the agent | The agent. The server then holds no key, and the cipher is Go's. |
| Who finds the values? | A lexer in Go, or PostgreSQL's own | PostgreSQL's, since strings have five forms and depend on a setting. The parse tree has no ends of values, so tokens are needed too. |
| The open form of an option | Leave it out, or a placeholder | A placeholder. A later `SET` or `DROP` then works, and `postgres_fdw` without `host` would read from the local server. |
| The open form of a setting | A placeholder, or the default | The default. An application would sign its tokens with `<sealed>`. |
| Validators in a restore without the key | Clear `fdwvalidator` meanwhile, a session's switch, or skip a call that has a placeholder | The last. It has no state, and covers `CREATE FOREIGN DATA WRAPPER`, which calls the validator before there is a row. |
| Where is the key? | A file of its own, or in `NAME.pem` | In `NAME.pem`. Scripts that hand out certificates need no change, and the earlier release passes over the block. |
| The first master of an existing deployment | Random, or derived from the authority's key | Derived. Two copies of an old `ca.key` would otherwise give twins different keys. |
| The cipher | AES-GCM, or XChaCha20-Poly1305 | The second. Its random nonce is safe for any number of values, which a spool's frames will need. |
| Which of a session's settings travel? | All, those that the text names, or those that are read | Named or read. A function may compute the name, and no hook sees the argument of `current_setting`. But it calls the setting's `show_hook`, so each placeholder gets one of 64. Any beyond those count as read. |

## Wrong guesses

- A restore was to protect the passwords of all the target's own roles. But every role of a new disk counts as its own, so a role that was made after the base snapshot
  kept its first password through later changes. A replayed `CREATE ROLE` now ends that claim, as a copy does.
- A sealed base was taken to mean a sealed route. A young deployment takes its bases from the schema that it was copied with, plus all of history, which may be from before the upgrade.
  So each change in history has a format, and the base after an upgrade comes from a dump.

## What is left of the old way

An archive from before has no secrets, and a refill from it must not erase the node's. One table and one file of SQL do that, by name. The standby no longer notes drops and renames for it.
The rejoin's copy gives nothing back by name any more, and stores the twin's secrets for an operator: without those notes it could not tell whose they are.

## The cost

Nothing for rows. A statement with a secret is in the stream twice, and the agent reads its `NAME.pem` for it. The drop or rename of a role or a server no longer costs two or three queries on each side.
Each agent reads the newest base's manifest once. A restore without the key no longer has a foreign server's harmless options, such as its host.

## Rows in the server's log (Q14)

With `log_min_duration_statement`, a standby logged the parameters of apply, which are whole rows. Eight settings can log a statement, a parameter or a plan, and the test turns on each.
All of Tidemark's sessions as the superuser now turn them off. `csvlog` and `jsonlog` ignore `log_error_verbosity`, so a hook takes an error's detail and context out there. `log_min_messages = log` would have done that too, but would hide the extension's warnings.

## An independent review

What broke:

- **A lost key kept a node closed for ever.** That takes the loss of `ca.key`, of the primary's region, and of the standby's machine. Before secrets were sealed, such a node was refilled.
  An operator can now waive the secrets of one sync point, as with the rehearsal. A timeout was no choice, since the key is usually only a copy away, and a refill without it drops settings.
- **A restore without the key failed on an index that reads a custom setting,** although the primary's own hint recommends `ALTER DATABASE ... SET` for such a setting. The index is now left invalid, and named.
  That holds only if the schema calls `current_setting`, and never for a node of the deployment, which would take writes with a unique index that is not enforced.
- By reading: a route counted as sealed if its base was, although a later change might be from before the upgrade. A base that closes a gap across the upgrade can be like that.

`TestWithoutTheKeyAPointStillRestoresAndANodeCanBeRefilled` shows the first two.

What is left: with `tls.disabled` the archive has the passwords under a public key, where it had none before (G4b). Twins then share no secret that an auditor lacks, and to leave the
sealed part out would cost every refill its options and settings. A refill to a sync point from before the upgrade still goes by name (D4l).

What held, by reading: the schema that a node was copied with is sealed before it becomes a base. A replacement reaches history only sealed. The spool and the extension's own tables have secrets in
clear, as the catalogs beside them do. The rules for tokens cover each form of option and `SET` clause in the grammar. A validator is skipped only for a placeholder, and only in Tidemark's own sessions.
A setting that only a parallel worker reads is not sent, and was not before.

## The two remainders

**G4b.** The review's claim that twins without TLS share no secret was wrong: they share etcd, which a reader of the archive need not reach. The agents now make a random master there, and each
keeps a copy in `state_dir`, so a new disk gets it from etcd and a rebuilt etcd gets it from any agent. Sealing with a key that nobody keeps was the other option. It would have stopped every refill.
The cost is one read of etcd every 5 s for each agent, only without TLS.

**D4l.** The upgrade now lists the foreign servers and user mappings by OID, and a refill to an earlier point gives each name the secrets of the object that had it then. Storing the secrets themselves
was simpler, but would have kept revoked ones for ever. A node that was behind the point cannot know of a swap, and neither can the old archive tell it before its base, so it gives no foreign secret back.
They go to `tidemark.kept_secrets`. Its roles do keep their passwords by name, since the alternative locks every application out during a failover.
