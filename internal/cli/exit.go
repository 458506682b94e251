package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/audit/proof"
	"github.com/tidemark-db/tidemark/internal/commits"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/role/rejoin"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const exitCodesHelp = `Exit codes:
  0  success
  1  a failure that is none of the others
  2  the command line or the configuration is wrong
  3  something did not answer; a retry may pass
  4  refused as unsafe, called off, or waiting for consent; nothing was lost
  5  the certificate or its role does not allow it
  6  data does not match its checksum or the primary
  7  no such sync point
  8  "tidemark init" has not been run
  9  a check found something wrong (doctor, status --check)
  10 begun and not finished; it goes on without this command`

// exitCode groups errors by what a script should do next.
func exitCode(code problem.Code) int {
	switch code {
	case problem.BadConfig, problem.WrongPeer, problem.Incompatible, problem.WrongFormat:
		return 2
	case problem.Unreachable, archive.Unavailable, archive.NotYet:
		return 3
	case problem.Refused, problem.Superseded, database.StaleEtcd, aborted, handoff.NeedsConsent, rejoin.Unreported, schema.LocalData,
		restore.SchemaDiffers:
		return 4
	case problem.Forbidden:
		return 5
	case problem.Diverged, problem.Corrupt, archive.Damaged, proof.Invalid:
		return 6
	case problem.NoSuchPoint, archive.Gap, commits.NotOnRecord:
		return 7
	case store.NotInitialised, database.NotEnrolled:
		return 8
	case problem.Unhealthy:
		return 9
	case unfinished:
		return 10
	}
	return 1
}

// The codes of errors that came with none.
const (
	interrupted problem.Code = "interrupted"
	unexpected  problem.Code = "unexpected"
)

// explain makes sure that an error has a code and says what to do next. ran is false if the command line was not understood.
func explain(cmd *cobra.Command, ran bool, err error) *problem.Error {
	err = wire.FromStatus(err)
	known, server := problem.From(err), database.ServerError(err)
	code, detail, hint := unexpected, server.Detail, server.Hint
	switch {
	case known != nil:
		code, detail, hint = known.Code, known.Detail, known.Hint
	case !ran:
		code, hint = problem.BadConfig, `Run "`+cmd.CommandPath()+` --help".`
	case errors.Is(err, context.Canceled) || cmd.Context().Err() != nil:
		code, hint = interrupted, `"tidemark status" shows how things stand. Every command is safe to run again.`
	case wire.Unanswered(err):
		code = problem.Unreachable
	}
	if hint == "" {
		hint = `Run "tidemark status" and "tidemark doctor", which name the cause and its fix. Then try again.`
	}
	return problem.New(code, "%w", err).WithDetail("%s", detail).WithHint("%s", hint)
}
