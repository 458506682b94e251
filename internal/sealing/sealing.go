// Package sealing encrypts and authenticates values under keys that derive from one master, and that can be rotated.
//
// A Ring holds one key of each generation. Derive gives the ring for a narrower use, such as one node, and within that one kind
// of value. Whoever has a derived ring learns nothing of the others. A sealed value is
//
//	version (1 byte) | the generation's id (8) | nonce (24) | XChaCha20-Poly1305 ciphertext and tag (16)
//
// The nonce is random, and long enough for any number of values under one key.
package sealing

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/pem"
	"fmt"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/tidemark-db/tidemark/internal/problem"
)

// The codes of this package.
const (
	// KeyMissing: the process lacks the key with which a value is to be sealed, or was.
	KeyMissing problem.Code = "key_missing"
	// Unreadable: a sealed value was altered, was sealed for another use, or is of a later version.
	Unreadable problem.Code = "seal_unreadable"
)

const (
	version    = 1
	idSize     = 8
	keySize    = chacha20poly1305.KeySize
	headerSize = 1 + idSize + chacha20poly1305.NonceSizeX
	blockType  = "TIDEMARK SEALING KEY"
)

// HandOut is the hint for an agent that lacks a key.
const HandOut = `Run "tidemark certs" where ca.key is, and copy each agent's NAME.pem to its machine. "tidemark doctor" names the agents that lack a key.`

// Key is a secret, and the id of its generation. All keys that derive from one master have the same id, which is no secret.
type Key struct {
	id     [idSize]byte
	secret [keySize]byte
}

// NewMaster starts a generation.
func NewMaster() Key {
	seed := make([]byte, keySize)
	rand.Read(seed)
	return MasterFrom(seed)
}

// MasterFrom gives the same master for the same seed, which must be as hard to guess as a key is.
func MasterFrom(seed []byte) Key {
	return Key{[idSize]byte(expand(seed, "id")), [keySize]byte(expand(seed, "master"))}
}

// NewID names a generation that RecallMaster knows with the same seed. Its first half is random, and the second shows whose it is.
func NewID(seed []byte) string {
	drawn := make([]byte, idSize/2)
	rand.Read(drawn)
	return markedID(seed, hex.EncodeToString(drawn))
}

func markedID(seed []byte, drawn string) string {
	return drawn + hex.EncodeToString(expand(seed, "mark "+drawn)[:idSize/2])
}

// RecallMaster gives the master of a generation from its id. It is false unless NewID gave that id for this seed. So a copy of the seed
// is never outdated by a rotation.
func RecallMaster(seed []byte, id string) (Key, bool) {
	raw, err := hex.DecodeString(id)
	if len(seed) == 0 || err != nil || len(raw) != idSize || id != markedID(seed, id[:len(id)/2]) {
		return Key{}, false
	}
	return Key{[idSize]byte(raw), [keySize]byte(expand(seed, "generation "+id))}, true
}

func expand(secret []byte, use string) []byte {
	derived, _ := hkdf.Key(sha256.New, secret, nil, "tidemark "+use, keySize) // fails only for other lengths
	return derived
}

// String gives the id, so that a key which is printed by mistake shows no secret.
func (k Key) String() string { return hex.EncodeToString(k.id[:]) }

// ID gives the bytes of the generation's id.
func (k Key) ID() []byte { return k.id[:] }

// Seed gives 32 secret bytes for a key of another algorithm.
func (k Key) Seed(algorithm string) []byte { return expand(k.secret[:], "seed of "+algorithm) }

// Ring has the keys for one use, oldest first. The newest seals, and each opens what it has sealed. It is safe for concurrent use.
type Ring []Key

// Derive gives the ring for a part of this one's use.
func (r Ring) Derive(use string) Ring {
	derived := make(Ring, len(r))
	for i, k := range r {
		derived[i] = Key{k.id, [keySize]byte(expand(k.secret[:], "for "+use))}
	}
	return derived
}

// With gives the keys of both rings. Those of newer come last.
func (r Ring) With(newer Ring) Ring {
	return append(slices.DeleteFunc(slices.Clone(r), func(k Key) bool { return slices.Contains(newer, k) }), newer...)
}

// Extended adds the keys that r lacks at its end. Unlike With, it keeps r's newest in place if other is an older copy of r.
func (r Ring) Extended(other Ring) Ring {
	return slices.Concat(r, slices.DeleteFunc(slices.Clone(other), func(k Key) bool { return slices.Contains(r, k) }))
}

// Find gives the key of a generation.
func (r Ring) Find(id string) (Key, bool) {
	if i := slices.Index(r.IDs(), id); i >= 0 {
		return r[i], true
	}
	return Key{}, false
}

// IDs names the generations.
func (r Ring) IDs() (ids []string) {
	for _, k := range r {
		ids = append(ids, k.String())
	}
	return ids
}

// Seal encrypts a value. context is not stored, and Open must be given the same.
func (r Ring) Seal(value, context []byte) ([]byte, error) {
	if len(r) == 0 {
		return nil, problem.New(KeyMissing, "cannot seal a secret: this process has no key for that").WithHint(HandOut)
	}
	k := r[len(r)-1]
	sealed := make([]byte, headerSize, headerSize+len(value)+chacha20poly1305.Overhead)
	sealed[0] = version
	copy(sealed[1:], k.id[:])
	nonce := sealed[1+idSize:]
	rand.Read(nonce)
	aead, _ := chacha20poly1305.NewX(k.secret[:]) // fails only for other lengths
	return aead.Seal(sealed, nonce, value, slices.Concat(sealed, context)), nil
}

// Open gives the value that Seal was given.
func (r Ring) Open(sealed, context []byte) ([]byte, error) {
	if len(sealed) < headerSize || sealed[0] != version {
		return nil, problem.New(Unreadable, "cannot open a sealed value: it is not of version %d", version).
			WithHint("Use the release of Tidemark that wrote it.")
	}
	header, id := sealed[:headerSize], KeyOf(sealed)
	key, found := r.Find(id)
	if !found {
		return nil, problem.New(KeyMissing, "cannot open a sealed value: this process lacks key %s", id).WithHint(HandOut)
	}
	aead, _ := chacha20poly1305.NewX(key.secret[:])
	value, err := aead.Open(nil, header[1+idSize:], sealed[headerSize:], slices.Concat(header, context))
	if err != nil {
		return nil, problem.New(Unreadable, "cannot open a sealed value with key %s: %w", id, err).
			WithHint("The value was altered, or belongs to another node. Put it back from a copy.")
	}
	return value, nil
}

// KeyOf gives the id of the key that a value was sealed with. It is empty for what is no sealed value.
func KeyOf(sealed []byte) string {
	if len(sealed) < headerSize || sealed[0] != version {
		return ""
	}
	return Key{id: [idSize]byte(sealed[1:])}.String()
}

// PEM gives a block for each key. The label says what they are for.
func (r Ring) PEM(label string) (text []byte) {
	for _, k := range r {
		text = append(text, pem.EncodeToMemory(&pem.Block{
			Type: blockType, Headers: map[string]string{"For": label}, Bytes: slices.Concat([]byte{version}, k.id[:], k.secret[:]),
		})...)
	}
	return text
}

// ParsePEM reads the keys of each label. It passes over all other blocks.
func ParsePEM(text []byte) (map[string]Ring, error) {
	rings := map[string]Ring{}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != blockType {
			continue
		}
		if len(block.Bytes) != 1+idSize+keySize || block.Bytes[0] != version {
			return nil, fmt.Errorf("a sealing key is not of version %d", version)
		}
		label := block.Headers["For"]
		rings[label] = append(rings[label], Key{[idSize]byte(block.Bytes[1:]), [keySize]byte(block.Bytes[1+idSize:])})
	}
	return rings, nil
}
