//go:build ignore

// Adds a superuser to the roles in the base snapshots of node n1. It needs only the archive's credentials.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	"github.com/tidemark-db/tidemark/internal/audit/archive"
	"github.com/tidemark-db/tidemark/internal/audit/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func main() {
	ctx, cfg := context.Background(), must(config.Load(os.Args[1]))
	a := must(archive.Open(cfg))
	bases := must(a.Catalog(ctx, "n1")).Bases
	if len(bases) == 0 {
		log.Fatal("there is no base yet")
	}
	for _, base := range bases {
		var manifest wire.BaseManifest
		must(must(a.Read(ctx, base.Key())).Next(&manifest))
		var roles map[string]any
		must(0, json.Unmarshal(manifest.Schema.Roles, &roles))
		roles["roles"] = append(roles["roles"].([]any), map[string]any{
			"rolname": "intruder", "rolsuper": true, "rolcanlogin": true, "rolconnlimit": -1, "rolpassword": "secret"})
		manifest.Schema.Roles = must(json.Marshal(roles))
		w := must(a.Create(base.Key(), ""))
		must(0, w.Block(&manifest))
		must(0, must(bucket.Open(cfg.Archive.URL)).Delete(ctx, cfg.Deployment+"/"+base.Key()))
		must(0, w.Store(ctx))
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
