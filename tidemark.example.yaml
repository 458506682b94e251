# One file describes a whole deployment. Give the same file to every process and every operator.
# Keys marked "optional" show their default. An unknown key is an error.

# Optional. "tidemark upgrade" writes the format that it has raised the deployment to. The programs of an earlier release stop at this key.
format: 0

# Optional. With true, agents write the archive in plain text. An upgrade from format 1 has set it.
unencrypted_archive: false

# Names the deployment in etcd, in its certificates and in its databases, so that two deployments cannot be mixed up.
deployment: payments

# Optional. The schemas that are shards; * matches any text. Other schemas are replicated too, but belong to no shard.
shards: "shard_*"

# Optional. Schemas that are not replicated. By default there are none. This and shards are fixed by "tidemark init",
# which refuses a name that no server has. Create each schema first, and write it as pg_namespace has it.
exclude_schemas: []

# Optional. Where each process keeps its spool, its etcd data and its reports. It must survive a restart of the machine.
state_dir: /var/lib/tidemark

# Optional. The least time between two sync points. Shorter keeps the standby fresher, and costs more work.
# With hundreds of nodes, 100ms keeps the coordinator under one core. It is fixed by "tidemark init".
interval: 20ms

# Optional. How long a server may go on committing without hearing from etcd. A failover waits this long, and etcd can
# be away for about two thirds of it before writes stop. It is fixed by "tidemark init".
lease: 6s

# Optional. What each agent may use.
agent:
  memory_mib: 512  # for changes in flight; what does not fit waits in the spool
  spool_mib: 4096  # on disk, on each server; what does not fit waits in the primary's WAL, where a failover loses it
  second_spool_mib: 32768 # what the archive lacks of a node, on its leader and on its partner; when that is full, sync points wait
  apply_workers: 0 # connections that apply changes on the standby; 0 takes 4, and up to 8 if superuser_reserved_connections is 35
  copy_workers: 4  # connections that make the first copy
  reader_patience: 2s # then a session on the standby that holds up a schema change or a copy is ended
  keep_idle_transactions: false # true never ends one that sits idle on the primary while it holds half of max_slot_wal_keep_size

# Optional. How far back sync points can be read.
retention:
  history: 1h   # in SQL on the standby, with tidemark.at
  archive: 840h # with "tidemark restore"

# Optional. The safeguards that "tidemark init" is to do without: narrow_roles, archive, wal_bound, outside_settings,
# verified_servers, guarded_etcd, page_checksums. By default none.
waive: []

# Where sync points are kept for "tidemark restore".
archive:
  # A folder that the agents of both clusters share, or s3://bucket/prefix?endpoint=https://host&region=name, with
  # AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY in the environment. The folder or the bucket must exist.
  url: file:///mnt/tidemark-archive
  every: 5s       # optional; each node writes a segment this often
  base_every: 24h # optional; and a snapshot of all its rows this often, from which a restore starts
  merge_after: 3m # optional; 32 segments are merged into one object once the first is this old
  rate_mib: 64    # optional; read a second for such a snapshot

# Optional. The scan of both clusters' stored rows that runs in the background.
verify:
  disabled: false
  every: 1h   # from the end of one scan to the start of the next
  rate_mib: 8 # read a second, on each server

# Optional. All traffic between Tidemark's processes and to etcd uses mutual TLS.
tls:
  dir: /etc/tidemark/tls # "tidemark certs" fills it; a relative path starts at this file
  disabled: false        # true sends plain text and lets anyone who can connect do anything

# Optional. Logical slots that each node makes before it opens as the primary, as NAME_EPOCH. See docs/change-feed.md.
slots: # such as {reports: pgoutput}

# Optional. Commands for /bin/sh. docs/operating/hooks.md says when each runs, and what it is told. By default there are none.
hooks:
  before_seal: "" # just before a switchover stops writes; if it fails, the switchover is aborted
  after_open: ""  # once $TIDEMARK_TO takes writes in a new epoch; it is run until it succeeds
  fence: ""       # stops the cluster or server in $TIDEMARK_FENCE, before a command relies on your word that it is down
  timeout: 1m     # then a hook is killed, and counts as failed

# Optional. The standby's coordinator can begin a failover by itself. Read docs/operating/automatic-failover.md first.
failover:
  automatic: false # true gives up the commits that had not crossed the link, without asking anybody
  after: 7s        # for so long no node of the primary has renewed its lease; at least the lease
  max_loss: 1s     # it leaves the decision to you if the secured watermark lies further before the last renewal
  suspend_max_loss: false # true lets commits with tidemark.max_loss through after any failover, unprotected until the rejoin

# etcd decides who may write. It needs a member at a third site: two regions alone cannot tell a loss from a cut link.
etcd:
  - name: etcd-east
    site: east                      # a cluster's name, or any other name for the third site
    client: etcd.east.example:2379
    peer: etcd.east.example:2380    # only if "tidemark witness" runs this member
    listen_client: 0.0.0.0:2379     # optional; by default, client
    listen_peer: 0.0.0.0:2380       # optional; by default, peer
    http: 0.0.0.0:9402              # optional; serves etcd's own /metrics and /health
    wait_for_all: false             # optional; true if its disk may lose synced writes. It then starts only when all others answer
  - {name: etcd-west, site: west, client: "etcd.west.example:2379", peer: "etcd.west.example:2380"}
  - {name: etcd-witness, site: north, client: "etcd.north.example:2379", peer: "etcd.north.example:2380"}

# Exactly two clusters, with the same node names. Which is primary is recorded in etcd by "tidemark init".
clusters:
  - name: east
    # One is elected while this cluster is the standby. List two, so that one may fail.
    coordinators:
      - name: east-c0
        address: control0.east.example:7400 # where others reach it
        listen: 0.0.0.0:7400                # optional; by default, address
        http: 0.0.0.0:9400                  # optional; serves /metrics and /healthz in plain text
      - {name: east-c1, address: "control1.east.example:7400"}
    nodes:
      - name: n0
        # The node's leader and its replicas, in any order. Each has an agent beside it.
        servers:
          - name: east-n0-a
            # A superuser's connection to the replicated database. Keep its password in ~/.pgpass, or name a passfile.
            # Other nodes' agents and the coordinators connect with the same text, but as tidemark_peer or tidemark_lease.
            conninfo: host=db0a.east.example dbname=payments user=tidemark sslmode=verify-full
            address: db0a.east.example:7401 # where others reach the agent
            listen: 0.0.0.0:7401            # optional; by default, address
            http: 0.0.0.0:9401              # optional
          - name: east-n0-b
            conninfo: host=db0b.east.example dbname=payments user=tidemark sslmode=verify-full
            address: db0b.east.example:7401
  - name: west
    coordinators:
      - {name: west-c0, address: "control0.west.example:7400"}
      - {name: west-c1, address: "control1.west.example:7400"}
    nodes:
      - name: n0
        servers:
          - name: west-n0-a
            conninfo: host=db0a.west.example dbname=payments user=tidemark sslmode=verify-full
            address: db0a.west.example:7401
