package handoff

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// SQLSTATEs of a copy of the slot that say nothing about decoding: no slot to spare, and a slot that is being moved just now.
const noSpareSlot, slotInUse = "53400", "55006"

// checkDecodes fails if a standby's server could not ship its log as the primary. A standby never decodes, so nothing else
// would show that until the roles had been swapped. It takes the stream's own way: a WAL sender, and the plugin on a temporary
// copy of the slot. It reads no further than the first record.
func checkDecodes(ctx context.Context, server config.Server) error {
	settings, err := database.Settings(server, "switchover")
	if err != nil {
		return err
	}
	settings.RuntimeParams["replication"] = "database"
	conn, err := pgconn.ConnectConfig(ctx, &settings.Config)
	if err == nil {
		defer conn.Close(ctx)
		name := database.SlotName + "_check_" + strings.ToLower(rand.Text())
		// Dropped at once, since the end of the session would free it only a moment after the next look has begun.
		_, err = conn.Exec(ctx, fmt.Sprintf(`
			SELECT pg_copy_logical_replication_slot('%[1]s', '%[2]s', true);
			SELECT FROM pg_logical_slot_peek_binary_changes('%[2]s', '0/1', 1, 'format', '1');
			SELECT pg_drop_replication_slot('%[2]s')`, database.SlotName, name)).ReadAll()
	}
	refusal, refused := errors.AsType[*pgconn.PgError](err)
	switch {
	case err == nil || refused && (refusal.Code == noSpareSlot || refusal.Code == slotInUse):
		return nil
	case refused:
		return fmt.Errorf("server %q could not decode its log, so it would have no standby: %s", server.Name, refusal.Message)
	}
	return fmt.Errorf("server %q does not answer", server.Name)
}
