// Package archive keeps every sync point for longer than the standby's live history, in a folder or an object store.
//
// Each node has base snapshots, and segments of its history from one marker to a later one. A sync point can be restored
// if, for each node, segments lead to it from a base. Objects never change, and hold only what is published, so it does
// no harm if two agents write the same thing, or if one dies at any moment. There is no index to keep in step: the
// names of the objects say what they cover, and old segments are merged so that the names stay few.
//
// docs/reference/archive.md gives the layout and the bytes. Package archiver writes, and package restore reads.
package archive

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"strings"
	"sync"
	"syscall"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// The codes of this package.
const (
	// Unavailable: the folder or the store did not answer.
	Unavailable problem.Code = "archive_unavailable"
	// Damaged: an object is missing or is not what was written.
	Damaged problem.Code = "archive_damaged"
	// NotYet: the archive ends before the sync point.
	NotYet problem.Code = "not_archived_yet"
	// Gap: no segments lead to the sync point from a base.
	Gap problem.Code = "archive_gap"
	// NoOutbox: history is about to be destroyed, and neither the archive nor the agent's own disk can take it.
	NoOutbox problem.Code = "outbox_disk"
)

// Archive is one deployment's. It is safe for concurrent use.
type Archive struct {
	// Scratch is the folder for the local files of the objects that Expire and a Merger write. It must be set before any use, or left empty
	// for the system's.
	Scratch string
	// Keys sign what is written. An agent must set them before any use, unless its deployment has no TLS.
	Keys *identity.Keyring
	// Format0 reads the archive as one of format 0, and as no other: see format0.go. It must be set before any use.
	Format0 bool

	bucket bucket.Bucket
	root   string
	codec  codec
	// seenHolds has the name of each hold that a listing has shown, until the hold is found to be gone.
	seenHolds sync.Map
	// trustDir has the authorities by which signatures are checked. It is empty without TLS, and then every object is believed.
	trustDir string
	// signers has a knownSigner for each certificate that has passed, by its bytes.
	signers  sync.Map
	vouched  vouchedBlocks
	keychain keychain
}

// Open does no I/O.
func Open(cfg *config.Config) (*Archive, error) {
	if cfg.Archive.URL == "" {
		return nil, problem.New(problem.BadConfig, "cannot use the archive: %s names none", cfg.Path).
			WithHint("Set archive.url. Sync points can be restored from then on.")
	}
	b, err := bucket.Open(cfg.Archive.URL)
	if err != nil {
		return nil, err
	}
	a := New(b, cfg.Deployment)
	a.keychain.config = cfg
	if !cfg.TLS.Disabled {
		a.trustDir = cfg.TLS.Dir
	}
	return a, nil
}

// New gives a deployment's archive in a bucket, which others may share. It checks no signatures, and has no keys.
func New(b bucket.Bucket, deployment string) *Archive {
	return &Archive{bucket: b, root: deployment, codec: newCodec()}
}

// Nodes lists the nodes that have anything in the archive.
func (a *Archive) Nodes(ctx context.Context) (nodes []fleet.NodeName, err error) {
	entries, err := a.list(ctx, "nodes")
	for _, e := range entries {
		if config.ValidName(e.Name) && e.Size == 0 {
			nodes = append(nodes, fleet.NodeName(e.Name))
		}
	}
	return nodes, err
}

func (a *Archive) list(ctx context.Context, folder string) ([]bucket.Entry, error) {
	entries, err := a.bucket.List(ctx, path.Join(a.root, folder))
	return entries, listingError(folder, err)
}

func (a *Archive) listBetween(ctx context.Context, folder, after, before string) ([]bucket.Entry, error) {
	entries, err := a.bucket.ListBetween(ctx, path.Join(a.root, folder), after, before)
	return entries, listingError(folder, err)
}

func listingError(folder string, err error) error {
	if errors.Is(err, syscall.ENOTDIR) && strings.HasPrefix(folder, "nodes/") {
		return nil // an empty stray file has passed for a node
	}
	return unavailable("list", err)
}

// Signpost is an empty object, by which an archive that is in use differs from an empty folder. Each node has its own, because its
// credentials may reach no further. One that an operator puts at the top of the archive stands for all of them.
const Signpost = "in-use"

// PlaceSignpost is safe to repeat.
func (a *Archive) PlaceSignpost(ctx context.Context, node fleet.NodeName) error {
	return unavailable("write to", a.bucket.Put(ctx, path.Join(a.root, nodeKey(node, Signpost)), strings.NewReader(""), 0))
}

// HasSignpost asks for it by name.
func (a *Archive) HasSignpost(ctx context.Context, node fleet.NodeName) (bool, error) {
	found, err := a.has(ctx, nodeKey(node, Signpost))
	if err != nil || found {
		return found, err
	}
	found, err = a.has(ctx, Signpost)
	if errors.Is(err, fs.ErrPermission) {
		return false, nil // S3 answers so about a missing object, if the caller may not list its folder
	}
	return found, err
}

// RequireSignpost tells the archive that a node has used from the empty folder that a missing mount leaves in its place.
func (a *Archive) RequireSignpost(ctx context.Context, node fleet.NodeName) error {
	found, err := a.HasSignpost(ctx, node)
	if err != nil || found {
		return err
	}
	return problem.New(Unavailable, "could not find the archive: its file %s/nodes/%s/%s has gone", a.root, node, Signpost).
		WithHint("Mount the archive again. If it has been emptied on purpose, create the empty file %s/%s in it.", a.root, Signpost)
}

// has asks for an object by name.
func (a *Archive) has(ctx context.Context, key string) (bool, error) {
	content, err := a.bucket.Get(ctx, path.Join(a.root, key))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, unavailable("read from", err)
	}
	content.Close()
	return true, nil
}

func (a *Archive) delete(ctx context.Context, key string) error {
	return unavailable("delete from", a.bucket.Delete(ctx, path.Join(a.root, key)))
}

func unavailable(verb string, err error) error {
	if err == nil {
		return nil
	}
	return problem.New(Unavailable, "could not %s the archive: %w", verb, err).
		WithHint("Check that the folder or bucket in archive.url exists, and that this process may use it.")
}

func damaged(key, format string, args ...any) error {
	return problem.New(Damaged, "cannot trust the archive's object %s", key).WithDetail(format, args...).
		WithHint(`Put it back from a copy of the archive. "tidemark archive check" says which sync points need it.`)
}
