package doctor

import "github.com/tidemark-db/tidemark/internal/config"

// checkNames compares exclude_schemas and shards with the servers' schemas. Once a server is enrolled they are fixed, and a schema may
// rightly have been dropped since. Only a name that nearly matches one is then reported, since that schema has left its region.
func (r *Report) checkNames(cfg *config.Config, reached []serverCheck) {
	var servers [][]string
	whole := len(reached) == len(cfg.Clusters[0].Servers())+len(cfg.Clusters[1].Servers())
	for _, c := range reached {
		servers, whole = append(servers, c.schemas), whole && c.unenrolled()
	}
	for _, m := range cfg.CheckSchemas(servers, whole) {
		r.add(Settings, Failure, cfg.Path, m.Fact, m.Fix)
	}
}
