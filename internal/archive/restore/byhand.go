package restore

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A base snapshot marks the objects that only the standby had, and a restore leaves them out. But the primary may have got such an object
// by hand a moment later, and a statement may then use it. So a schema that cannot be built without them is built again, with them.

func (n *node) hasStandbysObjects() bool {
	return slices.ContainsFunc(n.Manifest.Schema.Steps, (*wire.CopyStep).GetStandbyOnly)
}

// primarysSchema is the base snapshot's, without the marked objects.
func (n *node) primarysSchema() *wire.CopySchema {
	if !n.hasStandbysObjects() {
		return n.Manifest.Schema
	}
	schema := proto.CloneOf(n.Manifest.Schema)
	schema.Steps = slices.DeleteFunc(schema.Steps, (*wire.CopyStep).GetStandbyOnly)
	return schema
}

// mayNeedStandbysObjects reports whether a missing object can explain a failure, as it cannot a full disk or a lost connection.
func (n *node) mayNeedStandbysObjects(failure error) bool {
	code := database.ServerError(failure).Code
	// Names and types, schemas, values, and errors in PL/pgSQL.
	return n.hasStandbysObjects() && slices.ContainsFunc([]string{"42", "3F", "22", "P0"}, func(class string) bool { return strings.HasPrefix(code, class) })
}

func (n *node) createPrimarysSchema(ctx context.Context) error {
	err := n.createSchema(ctx, n.primarysSchema())
	if !n.mayNeedStandbysObjects(err) {
		return err
	}
	n.log.Warn("building the schema again, with the objects that only the standby had at the base snapshot", "error", err)
	statements := n.term.Statements()
	statements.Queue(`DELETE FROM tidemark.copy`)
	statements.Queue(`UPDATE tidemark.restore SET schema_changes = 0`)
	if err := n.conn.SendBatch(ctx, statements).Close(); err != nil {
		return err
	}
	n.schemaChanges = 0
	return n.createSchema(ctx, n.Manifest.Schema)
}
