package proof

import (
	"crypto/ed25519"
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"html/template"
	"io"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
)

//go:embed report.html
var reportTemplate string

// listedNodes is as many as fit on the page.
const listedNodes = 12

// WriteReport checks a bundle, and describes it on one page that needs no other file.
func WriteReport(w io.Writer, bundle []byte, key ed25519.PublicKey, format0 bool) error {
	s, err := OpenAs(bundle, key, format0)
	if err != nil {
		return err
	}
	shards, tables := 0, 0
	for _, node := range s.Nodes {
		for _, shard := range node.Shards {
			shards, tables = shards+1, tables+len(shard.Tables)
		}
	}
	listed, file := s.Nodes[:min(len(s.Nodes), listedNodes)], sha256.Sum256(bundle)
	return template.Must(template.New("report").Funcs(template.FuncMap{
		"count": humanize.Comma,
		"time":  func(t time.Time) string { return t.UTC().Format("2 January 2006, 15:04:05.000000 UTC") },
	}).Parse(reportTemplate)).Execute(w, map[string]any{
		"S": s, "Nodes": english.Plural(len(s.Nodes), "node", ""), "Shards": int64(shards), "Tables": int64(tables), "Listed": listed, "Unlisted": len(s.Nodes) - len(listed),
		"Format0": format0, "Key": Fingerprint(key), "File": hex.EncodeToString(file[:]),
	})
}
