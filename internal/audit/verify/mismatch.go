package verify

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/schema"
)

// Place says what is damaged.
type Place string

// The places. Scripts may depend on these words.
const (
	InStandby Place = "standby" // the standby's rows are not the recorded ones
	InPrimary Place = "primary" // the primary's rows are not what its own log said
	InBoth    Place = "both"    // neither twin has the recorded rows
	InHistory Place = "history" // the standby's rows are right, and earlier sync points read wrongly
	InRecords Place = "records" // the standby's own summaries or checksums
	InMarkers Place = "markers" // the standby's copy of the ledger
	InSchema  Place = "schema"  // an object's definition, or a table that is not replicated
	InRoles   Place = "roles"   // a role, or its password, memberships, settings or privileges on the database

	InPartitions Place = "partitions" // the standby has the recorded rows, and would look for some of them in another partition
	InIndexes    Place = "indexes"    // the standby's indexes were sorted by another version of a collation than it has now
)

// Mismatch is one finding.
type Mismatch struct {
	Node  fleet.NodeName `json:"node"`
	Shard string         `json:"shard"`
	Table string         `json:"table"`
	// Object names anything but a table, as in "view shard_0017.totals" or "password app".
	Object string `json:"object,omitempty"`
	In     Place  `json:"in"`
	Detail string `json:"detail"`
	// First and Last are the markers that are wrong or missing, or the sync point whose history is.
	First uint64 `json:"first_point,omitempty"`
	Last  uint64 `json:"last_point,omitempty"`
	// Unreadable says that a twin cannot read some page of the table, so its rows can be neither listed nor mended.
	Unreadable bool `json:"unreadable,omitempty"`
	// OfIndex says that the rows are right, and one of the table's indexes is not.
	OfIndex bool `json:"of_index,omitempty"`
	// Differing counts the rows that differ. Rows has the first few.
	Differing int            `json:"differing_rows,omitempty"`
	Rows      []Row          `json:"rows,omitempty"`
	TableID   change.TableID `json:"table_id,omitempty"`
}

// Row is a row that differs, as text by column. A NULL column is left out, and a side that lacks the row is nil.
type Row struct {
	Key     map[string]string `json:"key,omitempty"`
	Primary map[string]string `json:"primary"`
	Standby map[string]string `json:"standby"`
}

func inTable(d change.Definition, place Place, detail string) Mismatch {
	return Mismatch{Shard: d.Schema, Table: d.Name, TableID: d.ID, In: place, Detail: detail}
}

// isOfObjects says that the comparison of schemas and roles found it, and not a scan of rows.
func (m Mismatch) isOfObjects() bool { return m.In == InRoles || m.In == InSchema && m.TableID == 0 }

// Subject names what is damaged, for people.
func (m Mismatch) Subject() string {
	switch {
	case m.Node == "":
		return "the ledger"
	case m.Object != "":
		return fmt.Sprintf("%s on node %s", m.Object, m.Node)
	case m.Table == "":
		return fmt.Sprintf("the %s of node %s", m.In, m.Node)
	}
	return fmt.Sprintf("%s.%s on node %s", m.Shard, m.Table, m.Node)
}

// Hint says what to do about it.
func (m Mismatch) Hint() string {
	recopy := `"tidemark recopy --node ` + string(m.Node) + `"`
	switch {
	case m.Node == "":
		return `Keep etcd and the standby as evidence. "tidemark verify --deep" says more, and "tidemark repair" mends a node's markers.`
	case m.Unreadable && m.In == InPrimary:
		return `Look at that server's disk, and move the node's leader to a replica. If it has none, the standby has the only good copy: switch over, and then run ` + recopy + `.`
	case m.Unreadable:
		return `Look at that server's disk. Move the node's leader to a replica if it has one, or else run ` + recopy + `.`
	case m.OfIndex:
		return `Look at that server's disk, and run "tidemark repair", which builds the table's indexes anew.`
	case m.In == InStandby && m.Differing == 0:
		return `"tidemark verify --deep" finds the rows, and "tidemark repair" mends them.`
	case m.In == InStandby || m.In == InMarkers:
		return `Run "tidemark repair".`
	case m.In == InPrimary:
		return `The standby may have the only good copy of these rows. Save them, then run "tidemark repair" to follow the primary.`
	case m.In == InPartitions:
		return `Give both twins the same settings and collation libraries, or make the key's function truly immutable. ` +
			`If the primary has such rows too, delete them there and insert them again. Then run "tidemark verify --deep".`
	case m.In == InIndexes:
		return "This concerns the standby. " + database.RebuildIndexes
	case m.isOfKeyCollation():
		return `A partition key sorts by it. Give both twins the same C library or ICU, unless "tidemark verify --deep" finds no row in the wrong partition.`
	case schema.BlamesDump(m.Detail):
		return `A copy may be unable to rebuild it. Create it again on the primary, or the column, check or policy of it that is older than a ` +
			`function, cast or column that it uses. Then run "tidemark verify --schemas".`
	case m.In == InRoles:
		return `Make the standby's like the primary's, in a session with tidemark.internal on. If the role is meant to differ, add it to tidemark.local_roles.`
	case m.Object != "":
		return `Make the standby's like the primary's, in a session with tidemark.internal on. If that cannot be done, run ` + recopy + `.`
	case m.In == InHistory:
		return `Later sync points are right. Read earlier ones with "tidemark restore". The damage ends with retention.history, or ` + recopy + `.`
	}
	return "Keep what you need as evidence, then run " + recopy + "."
}

// mayComeFrom reports whether a finding is of misplaced rows in a damaged table, where a wrong key may be all that is behind it.
func (m Mismatch) mayComeFrom(damage Mismatch) bool {
	return m.In == InPartitions && m.Node == damage.Node && m.Shard == damage.Shard && m.Table == damage.Table
}

// isRepeatedBy reports whether a finding from after a mend shows that this one still stands.
func (m Mismatch) isRepeatedBy(later Mismatch) bool {
	if m.In == InPartitions {
		return m.mayComeFrom(later)
	}
	return later.In != InPartitions && later.TableID == m.TableID
}
