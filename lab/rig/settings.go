package rig

import (
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/tidemark-db/tidemark/lab/topology"
)

// serverSettings are the same for every server of a host, and in every mode, so that benchmarks compare like with like.
// Durability is left at PostgreSQL's defaults: fsync, full page writes and synchronous commit are on.
func serverSettings(t *topology.Topology, host string) []string {
	servers := max(1, len(t.Where(func(p topology.Process) bool { return p.Kind == topology.Server && p.Host == host })))
	var machine syscall.Sysinfo_t
	_ = syscall.Sysinfo(&machine)
	share := int(uint64(machine.Totalram)*uint64(machine.Unit)>>20) / servers // MiB

	// A machine of its own gets the usual quarter. On one machine, other labs may be running too.
	buffers, wal := share/4, 16384
	if t.Listen == topology.Loopback {
		buffers, wal = min(share/8, 1024), min(16384/servers, 2048)
	}
	connections := 400
	if servers > 16 {
		connections = 200
	}
	settings := []string{
		fmt.Sprintf("listen_addresses = '%s'", t.Listen),
		"unix_socket_directories = ''",
		fmt.Sprintf("max_connections = %d", connections+40),
		fmt.Sprintf("max_prepared_transactions = %d", connections),
		"superuser_reserved_connections = 40",
		"max_locks_per_transaction = 128",
		"max_worker_processes = 16",
		fmt.Sprintf("shared_buffers = %dMB", max(buffers, 32)),
		fmt.Sprintf("effective_cache_size = %dMB", max(share/2, 64)),
		fmt.Sprintf("max_wal_size = %dMB", max(wal, 256)),
		fmt.Sprintf("max_slot_wal_keep_size = %dMB", max(4*wal, 1024)),
		"checkpoint_timeout = 15min",
		"random_page_cost = 1.1",
		"jit = off",
		"max_wal_senders = 20",
		"max_replication_slots = 20",
		"hot_standby_feedback = on",
		"wal_receiver_status_interval = 1s",
		"wal_retrieve_retry_interval = 100ms",
		"log_line_prefix = '%m [%p] %q%a '",
		"log_timezone = 'UTC'",
		"timezone = 'UTC'",
	}
	if replicated(t) {
		// pg_rewind needs both: every changed page in the WAL, and the WAL since the last common checkpoint.
		settings = append(settings, "wal_log_hints = on", "wal_keep_size = 256MB")
	}
	return settings
}

// replicated reports whether any node has a replica.
func replicated(t *topology.Topology) bool {
	return slices.ContainsFunc(t.Processes, func(p topology.Process) bool { return p.Kind == topology.Server && len(t.Members(p.Place())) > 1 })
}

// ownSettings are those of one server. It follows upstream, if that is given.
func (l *Lab) ownSettings(server topology.Process, upstream *topology.Process) []string {
	settings := []string{fmt.Sprintf("port = %d", server.Port), fmt.Sprintf("cluster_name = '%s'", server.Name)}
	// The list is never emptied: with no replica, commits wait.
	var others []string
	for _, member := range l.Topology.Members(server.Place()) {
		if member.Name != server.Name {
			others = append(others, `"`+member.Name+`"`)
		}
	}
	if len(others) > 0 {
		settings = append(settings, fmt.Sprintf("synchronous_standby_names = 'ANY 1 (%s)'", strings.Join(others, ", ")))
	}
	if upstream != nil {
		settings = append(settings,
			fmt.Sprintf("primary_conninfo = '%s'", l.fromReplica(*upstream)), fmt.Sprintf("primary_slot_name = '%s'", physicalSlot(server)))
	}
	return settings
}

// physicalSlot is the slot from which a replica streams.
func physicalSlot(replica topology.Process) string { return strings.ReplaceAll(replica.Name, "-", "_") }
