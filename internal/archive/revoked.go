package archive

import (
	"context"
	"crypto/x509"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// A signature has no date, and held objects outlive keys. So a revoked key's signature can neither be believed, which would let a thief
// write the node's archive for good, nor be refused, which would lose every sync point that the honest agent wrote with that key.
//
// Instead, the operator who revokes a key lists the blocks that it has signed so far, in identity.VouchedFile. Of a revoked key, readers
// believe only those. The file is a run of the hashes that end the blocks. Each stands for the object's name and all its bytes up to there.

// vouchedBlocks is the content of identity.VouchedFile, as of the last time that it was needed.
type vouchedBlocks struct {
	mu     sync.Mutex
	file   fs.FileInfo
	blocks map[chain]bool // is replaced, and never changed
}

// read gives the blocks that the file in a folder lists. A missing file lists none.
func (v *vouchedBlocks) read(dir string) (map[chain]bool, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	name := filepath.Join(dir, identity.VouchedFile)
	file, err := os.Stat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if v.file != nil && file.Size() == v.file.Size() && file.ModTime().Equal(v.file.ModTime()) {
		return v.blocks, nil
	}
	content, err := os.ReadFile(name)
	if err != nil {
		return nil, err
	}
	v.file = file
	v.blocks = map[chain]bool{}
	for hash := range slices.Chunk(content, len(chain{})) {
		if len(hash) == len(chain{}) {
			v.blocks[chain(hash)] = true
		}
	}
	return v.blocks, nil
}

// lookUpRevocation notes whether the object's signer is revoked, and if so which blocks are believed all the same.
func (r *Reader) lookUpRevocation() (err error) {
	r.revoked, err = identity.IsRevoked(r.archive.trustDir, r.signer)
	if r.revoked {
		r.vouched, err = r.archive.vouched.read(r.archive.trustDir)
	}
	if err != nil {
		return problem.New(problem.BadConfig, "cannot check the signatures in the archive: %w", err).
			WithHint("Copy the deployment's %s and %s into %s.", identity.RevokedFile, identity.VouchedFile, r.archive.trustDir)
	}
	return nil
}

// requireVouched fails if the block that has just been read is signed with a revoked key, and no operator has vouched for it.
func (r *Reader) requireVouched() error {
	if !r.revoked || r.vouched[r.chain] {
		return nil
	}
	if r.onUnvouched != nil {
		r.onUnvouched()
		return nil
	}
	who, _ := identity.Of(r.signer) // signerOf has read it
	r.unvouched = problem.New(Damaged, "%w %s", errUntrusted, r.key).
		WithDetail("It is signed with a key of %v that has been revoked, and is not among what that key had signed by then.", who).
		WithHint(`Check that tls.dir has the newest %s. If it has, and a thief may have written the object, move it away and keep it as evidence. `+
			`If the agent itself wrote it before it had its new key, run "tidemark certs vouch %s".`, identity.VouchedFile, who.Name)
	return r.unvouched
}

// Voucher finds the blocks that some revoked keys of one node have signed.
type Voucher struct {
	Archive *Archive
	Node    fleet.NodeName
	// Keys says whether a revoked certificate is one of those that are meant.
	Keys func(*x509.Certificate) bool
	// OnlyLook leaves the file as it is.
	OnlyLook bool

	seen map[string]bool // the objects that have been read
}

// Vouch adds to identity.VouchedFile what those keys have signed in the objects that this Voucher has not read yet. It gives the names of
// the objects that were not believed before. A damaged object is vouched for up to its damage.
func (v *Voucher) Vouch(ctx context.Context) (objects []string, err error) {
	if err := v.Archive.RequireSignpost(ctx, v.Node); err != nil {
		return nil, err
	}
	keys, err := v.Archive.objectsUnder(ctx, nodeKey(v.Node))
	if err != nil {
		return nil, err
	}
	// That listing can miss a segment that is being merged.
	segments := map[string]Segment{}
	for _, markersOnly := range []bool{false, true} {
		listed, err := v.Archive.listSegments(ctx, Segment{Node: v.Node, markersOnly: markersOnly}, 0, Newest)
		if err != nil {
			return nil, err
		}
		for _, s := range listed {
			segments[s.Key()], keys = s, append(keys, s.Key())
		}
	}
	if v.seen == nil {
		v.seen = map[string]bool{}
	}
	var mu sync.Mutex
	var hashes []byte
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readers)
	for _, key := range keys {
		if v.seen[key] {
			continue
		}
		v.seen[key] = true
		group.Go(func() (err error) {
			var found []byte
			if s, isSegment := segments[key]; isSegment {
				found, err = v.unvouchedInSegments(ctx, s)
			} else {
				found, err = v.unvouchedBlocks(v.Archive.Read(ctx, key))
			}
			if problem.Has(err, Damaged) {
				err = nil // or it has expired since the listing
			}
			mu.Lock()
			defer mu.Unlock()
			if len(found) > 0 {
				hashes = append(hashes, found...)
				objects = append(objects, key)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if slices.Sort(objects); v.OnlyLook {
		return objects, nil
	}
	return objects, identity.AddVouched(v.Archive.trustDir, hashes)
}

// unvouchedInSegments looks at each segment of a merged object, since they can have other signers than its contents.
func (v *Voucher) unvouchedInSegments(ctx context.Context, object Segment) (hashes []byte, err error) {
	members, err := v.Archive.Members(ctx, object)
	if err != nil {
		return nil, err
	}
	if c := members[0].in; c != nil && c.revoked != nil && v.Keys(c.revoked) {
		hashes = append(hashes, c.block[:]...)
	}
	for _, s := range members {
		found, err := v.unvouchedBlocks(v.Archive.ReadSegment(ctx, s))
		if hashes = append(hashes, found...); err != nil && !problem.Has(err, Damaged) {
			return hashes, err
		}
	}
	return hashes, nil
}

// unvouchedBlocks reads an object that has just been opened.
func (v *Voucher) unvouchedBlocks(r *Reader, err error) (hashes []byte, _ error) {
	if err != nil {
		return nil, err
	}
	defer r.Close()
	r.vet = nil // only signatures matter here, and a block that is passed over would never be believed again
	r.onUnvouched = func() {
		if v.Keys(r.signer) {
			hashes = append(hashes, r.chain[:]...)
		}
	}
	for {
		more, err := r.Next(nil)
		if !more || !r.revoked || !v.Keys(r.signer) {
			return hashes, err
		}
	}
}

// objectsUnder lists the objects that are not empty, at any depth.
func (a *Archive) objectsUnder(ctx context.Context, folder string) (keys []string, err error) {
	entries, err := a.list(ctx, folder)
	if err != nil {
		return nil, err
	}
	for _, e := range entries {
		key := path.Join(folder, e.Name)
		if e.Size > 0 {
			keys = append(keys, key)
			continue
		}
		below, err := a.objectsUnder(ctx, key)
		if err != nil {
			return nil, err
		}
		keys = append(keys, below...)
	}
	return keys, nil
}
