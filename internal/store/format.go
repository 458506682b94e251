package store

import (
	"bytes"
	"context"
	"encoding/json"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
)

// The role record carries the format of all the deployment's keys. Every process reads it before it acts, and compares it when
// it writes. Beyond that, a record with an unknown field is refused, since writing it back would drop the field.

// storedRole is the role record as etcd has it.
type storedRole struct {
	Format int `json:"format"`
	// Barrier stops the programs of format 1, which do not look for a format. They match names without regard to case, and fail
	// on an epoch that is no number.
	Barrier string `json:"Epoch"`
	fleet.Role
}

func encode(value any) string {
	if role, ok := value.(fleet.Role); ok {
		value = storedRole{max(role.Format, release.FormerFormat), "needs a later release", role}
	}
	text, err := json.Marshal(value)
	if err != nil {
		panic(err) // our own types always encode
	}
	return string(text)
}

func decode(key, text []byte, value any) error {
	switch into := value.(type) {
	case *fleet.Role:
		return decodeRole(key, text, into)
	case *fleet.Marker: // the head is one too, with more beside it
		var tip Tip
		err := decodeWhole(key, text, &tip)
		*into = tip.Marker
		return err
	}
	return decodeWhole(key, text, value)
}

func decodeRole(key, text []byte, role *fleet.Role) error {
	var stamp struct{ Format int }
	if json.Unmarshal(text, &stamp) == nil && stamp.Format > release.Format {
		return problem.Newer("the deployment in etcd").WithDetail("It has format %d, and this release has %d.", stamp.Format, release.Format)
	}
	var stored storedRole
	if err := decodeWhole(key, text, &stored); err != nil {
		return err
	}
	if stored.Format < release.FormerFormat {
		found := max(stored.Format, 1) // format 1 did not name itself
		return problem.Older("the deployment in etcd", found).WithDetail("It has format %d, and this release has %d.", found, release.Format)
	}
	*role = stored.Role
	role.Format = stored.Format
	return nil
}

func decodeWhole(key, text []byte, value any) error {
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	unknown := strict.Decode(value)
	if unknown == nil && len(bytes.TrimSpace(text[strict.InputOffset():])) == 0 {
		return nil
	}
	if err := json.Unmarshal(text, value); err != nil {
		return problem.New(problem.Corrupt, "cannot parse %s in etcd: %w", key, err).
			WithHint("Only Tidemark may write these keys. Check that every process runs a compatible release.")
	}
	return problem.Newer(string(key)+" in etcd").WithDetail("%v", unknown)
}

// ParseRole reads the role record for the guard in front of etcd.
func ParseRole(text []byte) (role fleet.Role, err error) {
	err = decode([]byte("the role record"), text, &role)
	return role, err
}

// WhileFormatHolds gives a context that ends, with the reason as its cause, if the role record has another format than this
// release's. Watches pass over such a record, so a process would otherwise wait in silence.
func (s *Store) WhileFormatHolds(ctx context.Context) context.Context {
	ctx, stop := context.WithCancelCause(ctx)
	s.feeds.follow(ctx, s.roleKey(), func(revision int64, text []byte) {
		if _, err := ParseRole(text); revision != 0 && problem.Has(err, problem.WrongFormat) {
			stop(err)
		}
	})
	return ctx
}
