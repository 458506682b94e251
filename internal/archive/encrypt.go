package archive

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"io"
	"strings"
	"sync"

	"filippo.io/age"
	"filippo.io/age/agessh"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// Whoever can read the bucket must learn no row and no schema. So a block's data is encrypted once it has been compressed:
//
//	encrypted = encryptedMagic, u8 version, u8 kind, the 8 bytes of the generation's id, an age file
//
// The hashes and the signature cover these bytes. So damage is found with no key, and is never taken for a missing one. Whether a writer
// encrypts, and to which key, depends only on its configuration and its own file of keys, and on nothing in the bucket.
const (
	encryptedMagic   = "tmke"
	encryptedVersion = 1
	encryptedHeader  = len(encryptedMagic) + 2 + 8
)

// kind says which key opens a block. There are three, so that a process can do its work without being able to read rows.
type kind byte

const (
	// public needs none. It is for a merged object's list of names and sizes, or a rotation would lock an earlier key out of its own segments.
	public kind = 0
	// outline is markers and schemas. Every agent reads other nodes' markers.
	outline kind = 'o'
	// books are the digests of each batch, which a failover's plan reads. They would confirm a guess at a small commit.
	books kind = 'b'
	rows  kind = 'r'
)

func kindOf(m proto.Message) kind {
	switch m.(type) {
	case *wire.SegmentIndex, *wire.BaseManifest, *wire.Marker:
		return outline
	case *wire.MergedContents:
		return public
	case *wire.SegmentBooks:
		return books
	}
	return rows
}

// label names the keys for this kind of block in an object.
func (k kind) label(object string) string {
	node, _, _ := strings.Cut(strings.TrimPrefix(object, "nodes/"), "/")
	switch k {
	case outline:
		return identity.OutlineLabel
	case books:
		return identity.BooksLabel(fleet.NodeName(node))
	}
	return identity.RowsLabel(fleet.NodeName(node))
}

// keychain has a process's keys for the archive. The zero value has none, and writes plain text.
type keychain struct {
	config *config.Config

	mu   sync.Mutex
	held identity.KeySet // as of the last time that a key was lacking
}

// forWriting reads the keys anew, since they may have been rotated. It gives nil if objects are not to be encrypted.
func (c *keychain) forWriting() (*identity.KeySet, error) {
	if c.config == nil || c.config.UnencryptedArchive {
		return nil, nil
	}
	keys, err := identity.ArchiveKeys(c.config)
	return &keys, err
}

// find gives one generation's key.
func (c *keychain) find(label, id string) (key sealing.Key, found bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if key, found = c.held.Find(label, id); found || c.config == nil {
		return key, found, nil
	}
	c.held, err = identity.ArchiveKeys(c.config)
	key, found = c.held.Find(label, id)
	return key, found, err
}

// ageIdentity is of age's type for Ed25519 keys, which is the only one that the library makes from given bytes.
func ageIdentity(key sealing.Key) (*agessh.Ed25519Identity, error) {
	return agessh.NewEd25519Identity(ed25519.NewKeyFromSeed(key.Seed("age")))
}

// encrypt gives the data of the next block as it is stored. That is good until the next call.
func (w *Writer) encrypt(k kind, data []byte) ([]byte, error) {
	if w.encryptTo == nil || k == public {
		return data, nil
	}
	ring := w.encryptTo.Ring(k.label(w.key))
	if len(ring) == 0 {
		return nil, problem.New(sealing.KeyMissing, "cannot encrypt the archive: this process has no key for %s", k.label(w.key)).WithHint(sealing.HandOut)
	}
	key := ring[len(ring)-1]
	to, err := ageIdentity(key)
	if err != nil {
		return nil, err
	}
	w.encrypted.Reset()
	w.encrypted.WriteString(encryptedMagic)
	w.encrypted.Write(append([]byte{encryptedVersion, byte(k)}, key.ID()...))
	file, err := age.Encrypt(&w.encrypted, to.Recipient())
	if err != nil {
		return nil, err
	}
	_, err = file.Write(data)
	err = errors.Join(err, file.Close())
	return w.encrypted.Bytes(), err
}

// generationOf gives the id of the key that a block's data needs. It is empty if the data is not encrypted.
func generationOf(data []byte) string {
	if len(data) < encryptedHeader || !bytes.HasPrefix(data, []byte(encryptedMagic)) {
		return ""
	}
	return hex.EncodeToString(data[len(encryptedMagic)+2 : encryptedHeader])
}

// decrypt gives what encrypt was given. That is good until the next call.
func (r *Reader) decrypt(data []byte) ([]byte, error) {
	id := generationOf(data)
	if id == "" {
		return data, nil
	}
	version, label := data[len(encryptedMagic)], kind(data[len(encryptedMagic)+1]).label(r.key)
	if version != encryptedVersion {
		return nil, damaged(r.key, "Its encryption has version %d. A newer release may have written it.", version)
	}
	key, found, err := r.archive.keychain.find(label, id)
	if err != nil {
		return nil, err
	} else if !found {
		return nil, problem.New(sealing.KeyMissing, "cannot decrypt the archive's object %s: this process lacks key %s for %s", r.key, id, label).
			WithHint(`Run "tidemark certs" where ca.key is, and copy this process's or person's NAME.pem into tls.dir. Rows need an operator's or an auditor's. `+
				`If ca.key has come back from an older copy, run "tidemark certs recover-key %s".`, id)
	}
	with, err := ageIdentity(key)
	if err != nil {
		return nil, err
	}
	r.decrypted.Reset()
	r.decrypted.Grow(len(data) + bytes.MinRead)
	file, err := age.Decrypt(bytes.NewReader(data[encryptedHeader:]), with)
	if err == nil {
		_, err = io.Copy(&r.decrypted, file)
	}
	if err != nil {
		return nil, damaged(r.key, "The block before byte %d does not open with the key that it names: %v.", r.offset, err)
	}
	return r.decrypted.Bytes(), nil
}
