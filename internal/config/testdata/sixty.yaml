deployment: payments
archive: {url: "file:///mnt/tidemark-archive"}
etcd:
  - {name: etcd-east, site: east, client: "etcd.east:2379", peer: "etcd.east:2380"}
  - {name: etcd-west, site: west, client: "etcd.west:2379", peer: "etcd.west:2380"}
  - {name: etcd-north, site: north, client: "etcd.north:2379", peer: "etcd.north:2380"}
defaults:
  nodes: [n0..n59]
  coordinators:
    - {name: <cluster>-c0, address: "control0.<cluster>:7400", http: ":9400"}
    - {name: <cluster>-c1, address: "control1.<cluster>:7400", http: ":9400"}
  servers:
    - name: <cluster>-<node>-a
      conninfo: host=db<number>a.<cluster> dbname=payments user=tidemark
      address: db<number>a.<cluster>:7401
      http: 0.0.0.0:9401
    - name: <cluster>-<node>-b
      conninfo: host=db<number>b.<cluster> dbname=payments user=tidemark
      address: db<number>b.<cluster>:7401
      http: 0.0.0.0:9401
clusters:
  - name: east
  - name: west
