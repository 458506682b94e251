package config

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// A name in the file is compared exactly. People write one as their migration did, which PostgreSQL has folded to lower case,
// or paste it with quotes from a document. Such a name matches nothing, and an excluded schema would be sent to the other region.

// plain gives a name without its capitals, and without the quotes and spaces around it.
func plain(name string) string {
	return strings.ToLower(strings.TrimFunc(name, func(r rune) bool {
		return unicode.In(r, unicode.Quotation_Mark, unicode.White_Space, unicode.Cf) || r == '`'
	}))
}

// checkSites refuses two spellings of one site, which would make it look as if etcd outlived the loss of that site.
func (c *Config) checkSites(k *checker) {
	spelled := map[string]string{}
	for _, cluster := range c.Clusters {
		spelled[plain(string(cluster.Name))] = string(cluster.Name)
	}
	for _, member := range c.Etcd {
		likely, known := spelled[plain(member.Site)]
		if !known || c.Cluster(fleet.ClusterName(member.Site)).Name != "" {
			spelled[plain(member.Site)], likely = member.Site, member.Site
		}
		k.require(likely == member.Site, "etcd member %q has the site %q, which differs from %q only by case or quotes", member.Name, member.Site, likely)
	}
}

// Misnaming is a name in the file that does not match the servers' schemas.
type Misnaming struct{ Fact, Fix string }

// CheckSchemas compares exclude_schemas and shards with the schemas that some servers have, other than PostgreSQL's own and Tidemark's.
// whole says that those are all the servers, so that a name which none of them has is unknown.
func (c *Config) CheckSchemas(servers [][]string, whole bool) (found []Misnaming) {
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(servers...))))
	replicated := slices.DeleteFunc(slices.Clone(all), func(schema string) bool { return slices.Contains(c.ExcludeSchemas, schema) })
	isShard := matcher(c.Shards)
	others := slices.DeleteFunc(slices.Clone(replicated), func(schema string) bool { return schema == "public" || isShard(schema) })
	for _, name := range c.ExcludeSchemas {
		likely := slices.IndexFunc(replicated, func(schema string) bool {
			return plain(schema) == plain(name) && slices.ContainsFunc(servers, func(has []string) bool { return slices.Contains(has, schema) && !slices.Contains(has, name) })
		})
		switch fact := fmt.Sprintf("exclude_schemas has %q", name); {
		case likely >= 0:
			found = append(found, Misnaming{fmt.Sprintf("%s, but the schema is called %q, and would be replicated", fact, replicated[likely]),
				"Write the name as the server has it, in pg_namespace."})
		case !whole || slices.Contains(all, name):
		case len(others) > 0:
			found = append(found, Misnaming{fmt.Sprintf("%s, which no server has, and these would be replicated: %s", fact, some(others)),
				"Correct the name. If it is right, create that schema first."})
		case name != plain(name):
			found = append(found, Misnaming{fact + ", which no server has", fmt.Sprintf("Write %s. If the name is right, create that schema first.", plain(name))})
		default: // the schema may be made later under another spelling, and its rows would then leave the region unnoticed
			found = append(found, Misnaming{fact + ", which no server has", "Create that schema first, even if it stays empty for now. The name cannot be corrected later."})
		}
	}
	if !whole || slices.ContainsFunc(replicated, isShard) {
		return found
	}
	fact, resembles := fmt.Sprintf("shards is %q, which matches no schema", c.Shards), matcher(plain(c.Shards))
	if likely := slices.IndexFunc(replicated, func(schema string) bool { return resembles(plain(schema)) }); likely >= 0 {
		return append(found, Misnaming{fact, fmt.Sprintf("Write it with the case that %q has, and with no quotes but YAML's plain ones.", replicated[likely])})
	} else if c.Shards != defaultShards {
		return append(found, Misnaming{fact, fmt.Sprintf("The schemas are: %s. Correct the pattern, or create the first shard.", some(replicated))})
	}
	return found
}

// matcher reads a pattern as the extension does: * is any text, and ? any one character.
func matcher(pattern string) func(string) bool {
	expression := strings.NewReplacer(`\*`, ".*", `\?`, ".").Replace(regexp.QuoteMeta(strings.ToValidUTF8(pattern, "?")))
	return regexp.MustCompile("(?s)^" + expression + "$").MatchString
}

func some(names []string) string {
	const most = 8
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:most], ", "), len(names)-most)
	}
	return strings.Join(names, ", ")
}
