package check

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func secretScenarios() []Scenario {
	return []Scenario{{
		Name: "secrets", Summary: "secrets change and swap names, keys rotate, and a node is refilled; logins work, and no secret is anywhere in clear",
		Full: Extent{Faults: 18}, Short: Extent{Faults: 6},
		Setup: func(s *Setup) {
			s.Layout.Shards, s.Layout.Accounts, s.Load.Rate = 8, 500, 300
			s.Lab.Tune = func(c *config.Config) { c.Archive.Every, c.Archive.BaseEvery = time.Second, 8*time.Second }
		},
		Play: playSecrets,
	}}
}

// secretMark begins every secret of the scenario.
const secretMark = "opensesame"

// holders are two roles, each with a foreign server, a user mapping and a custom setting. All of one's secrets are the same word.
type holders [2]string

// playSecrets has a standby node miss changes of secrets, or lose its disk, just when the primary is lost.
func playSecrets(ctx context.Context, r *Run) error {
	var words holders
	// The servers log every statement of the superuser, as whom the agents log in.
	if err := r.onEachPrimary(ctx, `ALTER ROLE postgres SET log_statement = 'all'; CREATE ROLE holders; CREATE FOREIGN DATA WRAPPER nowhere`,
		forBoth(`CREATE ROLE holder_%[1]d LOGIN IN ROLE holders; CREATE SERVER far_%[1]d FOREIGN DATA WRAPPER nowhere OPTIONS (api_key '');
			CREATE USER MAPPING FOR holder_%[1]d SERVER far_%[1]d OPTIONS (dsn '')`)); err != nil {
		return err
	}
	for emptied := true; r.More(); emptied = !emptied {
		victim := r.Lab.Leaders(r.Standby())[r.Random.IntN(r.Layout.Nodes)]
		if err := errors.Join(r.Lab.SnapshotDisk(ctx, "server:"+victim.Name), r.Recover(ctx)); err != nil {
			return err
		}
		for i := range 4 {
			if err := errors.Join(words.change(ctx, r, i == 0), r.Linger(ctx, 300*time.Millisecond, time.Second)); err != nil {
				return err
			}
			if i == 1 {
				r.Fault("certs", "new-key")
				if _, err := r.Lab.Output(ctx, "certs", "new-key"); err != nil {
					return err
				}
			}
		}
		if _, err := r.AwaitFresh(ctx); err != nil {
			return err
		}
		if err := r.refillOnce(ctx, victim, emptied); err != nil {
			return err
		}
		if err := r.Recover(ctx); err != nil {
			return err
		}
		for _, server := range slices.Concat(r.Lab.Leaders(r.Primary()), r.Lab.Leaders(r.Standby())) {
			if err := words.expectOn(ctx, server); err != nil {
				return fmt.Errorf("on %s: %w", server.Name, err)
			}
		}
		if err := r.expectNoSecretInClear(ctx); err != nil {
			return err
		}
	}
	return nil
}

func forBoth(format string) string { return fmt.Sprintf(format, 0) + ";" + fmt.Sprintf(format, 1) }

func (r *Run) onEachPrimary(ctx context.Context, statements ...string) (err error) {
	for _, server := range r.Lab.Leaders(r.Primary()) {
		err = errors.Join(err, trial.Exec(ctx, server.AdminConninfo, append([]string{`SET log_statement = none`}, statements...)...))
	}
	return err
}

// change gives one of the two a new word, or both, and has them swap names.
func (h *holders) change(ctx context.Context, r *Run, both bool) error {
	var statements []string
	chosen := r.Random.IntN(2)
	for i := range h {
		if both || i == chosen {
			h[i] = secretMark + rand.Text()
			statements = append(statements, fmt.Sprintf(`
				ALTER ROLE holder_%[1]d PASSWORD '%[2]s'; ALTER ROLE holder_%[1]d SET app.key = '%[2]s'; ALTER SERVER far_%[1]d OPTIONS (SET api_key '%[2]s');
				ALTER USER MAPPING FOR holder_%[1]d SERVER far_%[1]d OPTIONS (SET dsn '%[2]s')`, i, h[i]))
		}
	}
	const swap = `ALTER %[1]s %[2]s_0 RENAME TO aside; ALTER %[1]s %[2]s_1 RENAME TO %[2]s_0; ALTER %[1]s aside RENAME TO %[2]s_1;`
	h[0], h[1] = h[1], h[0]
	return r.onEachPrimary(ctx, append(statements, fmt.Sprintf(swap, "ROLE", "holder")+fmt.Sprintf(swap, "SERVER", "far"))...)
}

// expectOn logs in as each of the two, with its own word and with the other's. The lab's servers ask for no password unless they are told to.
func (h *holders) expectOn(ctx context.Context, server rig.Server) error {
	const rule = "host all +holders all scram-sha-256\n"
	path := filepath.Join(server.DataDir, "pg_hba.conf")
	rules, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(path, append([]byte(rule), rules...), 0o600), trial.Exec(ctx, server.AdminConninfo, `SELECT pg_reload_conf()`)); err != nil {
		return err
	}
	for i, word := range h {
		login := fmt.Sprintf("%s user=holder_%d password=", server.Conninfo, i)
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
			if err := trial.Exec(ctx, login+h[1-i]); sqlState(err) != "28P01" {
				return fmt.Errorf("the other role's password gave: %v", err)
			}
			return nil
		}); err != nil {
			return err
		}
		setting, err := trial.Ask[string](ctx, login+word, `SELECT current_setting('app.key')`)
		if err != nil {
			return err
		}
		options, err := trial.Ask[[]string](ctx, server.AdminConninfo, fmt.Sprintf(`
			SELECT srvoptions || umoptions FROM pg_foreign_server s JOIN pg_user_mapping ON umserver = s.oid
			WHERE srvname = 'far_%[1]d' AND umuser = 'holder_%[1]d'::regrole`, i))
		if err != nil || setting != word || !slices.Equal(options, []string{"api_key=" + word, "dsn=" + word}) {
			return errors.Join(err, fmt.Errorf("holder_%d should have %s, and has %s and %v", i, word, setting, options))
		}
	}
	return nil
}

// inClear gives the beginning of a secret or a verifier that is in the content, also as a server logs a parameter. It is empty if there is none.
func inClear(content []byte) string {
	for _, mark := range []string{secretMark, "SCRAM-SHA-256$"} {
		for _, form := range []string{mark, hex.EncodeToString([]byte(mark))} {
			if bytes.Contains(content, []byte(form)) {
				return form
			}
		}
	}
	return ""
}

// expectNoSecretInClear searches each server's history, every log, and the archive as an auditor reads it.
func (r *Run) expectNoSecretInClear(ctx context.Context) error {
	for _, server := range r.Lab.Servers() {
		history, err := trial.Ask[[]byte](ctx, server.AdminConninfo, `SELECT string_agg(delta, '') FROM tidemark.history WHERE table_id = 0`)
		if err != nil || inClear(history) != "" {
			return errors.Join(err, fmt.Errorf("the history of %s has %q", server.Name, inClear(history)))
		}
	}
	unpacker, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer unpacker.Close()
	keys, err := identity.ArchiveKeys(&config.Config{TLS: config.TLS{Dir: r.Lab.TLSDir()}})
	if err != nil {
		return err
	}
	readStatements := false
	search := func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // the agents go on writing
			return err
		}
		decrypted, err := decryptBlocks(keys, path, content)
		if err != nil {
			return err
		}
		unpacked := unpackFrames(unpacker, slices.Concat(content, decrypted))
		readStatements = readStatements || bytes.Contains(unpacked, []byte("api_key"))
		if found := inClear(append(unpacked, content...)); found != "" {
			return fmt.Errorf("%s has %q", path, found)
		}
		return ctx.Err()
	}
	for _, folder := range []string{"archive", "log"} {
		if err := filepath.WalkDir(filepath.Join(r.options.Dir, folder), search); err != nil {
			return err
		}
	}
	if !readStatements {
		return errors.New("the search did not find even the names of the options in the archive")
	}
	return nil
}

// unpackFrames gives the content of all that looks like a frame of Zstandard, whatever lies between the frames.
func unpackFrames(unpacker *zstd.Decoder, content []byte) (unpacked []byte) {
	magic := []byte{0x28, 0xb5, 0x2f, 0xfd}
	for at := bytes.Index(content, magic); at >= 0; at = bytes.Index(content, magic) {
		if unpacker.Reset(bytes.NewReader(content[at:])) == nil {
			frame, _ := io.ReadAll(unpacker) // it fails at the frame's end
			unpacked = append(unpacked, frame...)
		}
		content = content[at+len(magic):]
	}
	return unpacked
}
