package prepare

import (
	"bufio"
	"context"
	"crypto/hmac"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/text/secure/precis"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// ReadPasswords takes lines of the form ROLE:PASSWORD. An error never quotes one.
func ReadPasswords(from io.Reader) (map[string]string, error) {
	passwords := map[string]string{}
	lines := bufio.NewScanner(from)
	for number := 1; lines.Scan(); number++ {
		line := strings.TrimPrefix(lines.Text(), "\ufeff")
		role, password, _ := strings.Cut(line, ":")
		if strings.TrimSpace(line) == "" {
			continue
		} else if role == "" || password == "" || passwords[role] != "" {
			return nil, problem.New(problem.BadConfig, "cannot read line %d of the passwords", number).
				WithHint("Give each role once, as ROLE:PASSWORD. A password must not be empty, so check that its variable is set.")
		}
		passwords[role] = password
	}
	return passwords, lines.Err()
}

// missingRoles refuses if one of them has no password.
func missingRoles(f facts, own string, passwords map[string]string) (missing []string, err error) {
	for _, role := range []string{own, database.LeaseLogin, database.PeerLogin} {
		if f.Replica || slices.Contains(f.Roles, role) { // a replica gets them from its leader
			continue
		}
		if passwords[role] == "" {
			return nil, problem.New(problem.BadConfig, "cannot create the role %q without a password", role).
				WithHint("Give --passwords a file, or - for the standard input, with a line ROLE:PASSWORD for %s, %s and %s.", own, database.LeaseLogin, database.PeerLogin)
		}
		missing = append(missing, role)
	}
	return missing, nil
}

func createRoles(ctx context.Context, conn *pgx.Conn, roles []string, own string, passwords map[string]string) error {
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		for _, role := range roles {
			verifier, err := scramVerifier(passwords[role])
			if err != nil {
				return err
			}
			name := pgx.Identifier{role}.Sanitize()
			then := `ALTER ROLE ` + name + ` SET pgaudit.log = none` // their bookkeeping would fill its log, if it is ever installed
			if role == own {
				then = `ALTER ROLE ` + name + ` SUPERUSER`
			}
			if _, err := tx.Exec(ctx, fmt.Sprintf(`CREATE ROLE %s LOGIN PASSWORD '%s'; %s`, name, verifier, then)); err != nil {
				return err
			}
		}
		return nil
	})
}

// scramVerifier is what PostgreSQL stores, so that the password is in no statement that the server may log.
func scramVerifier(password string) (string, error) {
	const iterations = 4096
	if normal, err := precis.OpaqueString.String(password); err == nil { // as the driver does when it logs in
		password = normal
	}
	salt := []byte(rand.Text())
	salted, err := pbkdf2.Key(sha256.New, password, salt, iterations, sha256.Size)
	key := func(name string) []byte {
		mac := hmac.New(sha256.New, salted)
		mac.Write([]byte(name))
		return mac.Sum(nil)
	}
	stored, text := sha256.Sum256(key("Client Key")), base64.StdEncoding.EncodeToString
	return fmt.Sprintf("SCRAM-SHA-256$%d:%s$%s:%s", iterations, text(salt), text(stored[:]), text(key("Server Key"))), err
}
