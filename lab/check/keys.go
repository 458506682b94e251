package check

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"

	"filippo.io/age"
	"filippo.io/age/agessh"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/lab/topology"
)

func keyFaults() []Fault { return []Fault{{Name: "new-key", Weight: 1, Inject: rotateKeys}} }

// rotateKeys kills "tidemark certs new-key" at some moment, so that some holders may have the new keys and others not. An agent of the
// standby then starts with whatever it has, before the operator finishes the rotation. The audit's restores read what was written meanwhile.
func rotateKeys(ctx context.Context, r *Run) error {
	victim := r.Pick(topology.Agent, r.Standby())
	r.Fault("new-key", victim)
	rotation := r.Lab.Tidemark(ctx, "certs", "new-key")
	if err := rotation.Start(); err != nil {
		return err
	}
	err := r.Linger(ctx, 10*time.Millisecond, 80*time.Millisecond)
	_ = rotation.Process.Kill() // it may have ended
	_ = rotation.Wait()
	if err := errors.Join(err, r.Lab.Kill(ctx, victim), r.Lab.Start(ctx, victim), r.Linger(ctx, 0, 3*time.Second)); err != nil {
		return err
	}
	_, err = r.Lab.Output(ctx, "certs", "new-key")
	return err
}

var (
	objectHeader = regexp.MustCompile(`tidemark archive \d+\n`)
	objectsNode  = regexp.MustCompile(`/nodes/([^/]+)/`)
)

// decryptBlocks gives the data of a file's encrypted blocks, as an auditor would by docs/reference/archive.md.
func decryptBlocks(keys identity.KeySet, path string, content []byte) (plain []byte, err error) {
	const lengthSize, hashSize = 4, 32
	owner := objectsNode.FindStringSubmatch(path)
	headers := objectHeader.FindAllIndex(content, -1)
	if strings.Contains(path, "/merged/") && len(headers) > 0 {
		headers = headers[:len(headers)-1] // the list of its segments
	}
	for _, header := range headers {
		for rest := content[header[1]:]; owner != nil && len(rest) >= lengthSize; {
			end := lengthSize + int(binary.BigEndian.Uint32(rest))
			if end == lengthSize || end+hashSize > len(rest) { // the file may be unfinished
				break
			}
			data, err := decryptBlock(keys, fleet.NodeName(owner[1]), rest[lengthSize:end])
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			plain = append(plain, data...)
			rest = rest[end+hashSize:]
		}
	}
	return plain, nil
}

func decryptBlock(keys identity.KeySet, node fleet.NodeName, block []byte) ([]byte, error) {
	const idEnd = 9
	_, data, _ := bytes.Cut(block, []byte("tmke\x01"))
	if len(data) < idEnd {
		return nil, errors.New("a block is not encrypted")
	}
	label := map[byte]string{'o': identity.OutlineLabel, 'b': identity.BooksLabel(node), 'r': identity.RowsLabel(node)}[data[0]]
	key, found := keys.Find(label, hex.EncodeToString(data[1:idEnd]))
	if !found {
		return nil, fmt.Errorf("nobody has key %x", data[1:idEnd])
	}
	with, err := agessh.NewEd25519Identity(ed25519.NewKeyFromSeed(key.Seed("age")))
	if err != nil {
		return nil, err
	}
	file, err := age.Decrypt(bytes.NewReader(data[idEnd:]), with)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}
