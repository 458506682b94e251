package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Fingerprint names a public key: the SHA-256 of its DER form, as "openssl pkey -pubin -outform DER | sha256sum" gives it.
func Fingerprint(key ed25519.PublicKey) string {
	der, _ := x509.MarshalPKIXPublicKey(key) // it cannot fail for this type
	digest := sha256.Sum256(der)
	return hex.EncodeToString(digest[:])
}

// PublicPath is where the public half of a signing key is written.
func PublicPath(keyPath string) string { return keyPath + ".pub" }

// SigningKey reads a PEM file. If there is none it makes a key, and writes its public half beside it.
func SigningKey(path string) (key ed25519.PrivateKey, created bool, err error) {
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := generate(path); err != nil {
			return nil, false, problem.New(problem.BadConfig, "cannot create a signing key: %w", err).WithHint("Name a file that you may write, with --key.")
		}
		created = true
	}
	key, err = readKey[ed25519.PrivateKey](path, x509.ParsePKCS8PrivateKey, `"openssl genpkey -algorithm ed25519" makes one.`)
	return key, created, err
}

// PublicKey reads a PEM file.
func PublicKey(path string) (ed25519.PublicKey, error) {
	return readKey[ed25519.PublicKey](path, x509.ParsePKIXPublicKey, "Get the signer's public key by a way that you trust, and name it with --public-key.")
}

func readKey[Key any](path string, parse func([]byte) (any, error), hint string) (key Key, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return key, problem.New(problem.BadConfig, "cannot read a key: %w", err).WithHint("%s", hint)
	}
	if block, _ := pem.Decode(text); block != nil {
		parsed, _ := parse(block.Bytes)
		if key, ok := parsed.(Key); ok {
			return key, nil
		}
	}
	return key, problem.New(problem.BadConfig, "cannot use %s: it is not that half of an Ed25519 key, in PEM form", path).WithHint("%s", hint)
}

func generate(path string) error {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	privateDER, _ := x509.MarshalPKCS8PrivateKey(private)
	publicDER, _ := x509.MarshalPKIXPublicKey(public)
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(f, &pem.Block{Type: "PRIVATE KEY", Bytes: privateDER}), f.Sync(), f.Close(),
		durable.WriteFile(PublicPath(path), pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: publicDER}), 0o644))
}
