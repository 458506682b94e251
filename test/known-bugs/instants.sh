# Sourced by the cases of "restore --at", in place of lib.sh. It starts a lab with an archived table, and an empty target.
. "$(dirname "$0")/lib.sh"
up --nodes 1 --shards 1 --accounts 10 --rtt 4ms --set shared_buffers=64MB
target=$(lab spare audit)
app east-n0-a -c 'CREATE TABLE payments (id int PRIMARY KEY)'
flows && tm archive check >/dev/null || unknown "the archive is not complete"
restored=$(grep -m 1 -oP 'conninfo"?: *"?\K[^"}]+' "$target")

pay() { # pay SERVER ID: commits a row, and prints the commit's timestamp.
  app "$1" -c "INSERT INTO payments VALUES ($2) ON CONFLICT (id) DO UPDATE SET id = $2" -c 'SELECT tidemark.last_commit_ts()' 2>/dev/null
}
instant() { date -u -d "@${1:0:-6}.${1: -6}" +%FT%T.%6NZ; }
restore_at() { tm restore --at "$(instant "$1")" --into "$target" --wait 20s 2>&1; }
