package verify

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// sendFingerprint sends one in parts, which proto.Merge puts together again.
func sendFingerprint(stream grpc.ServerStreamingServer[wire.InventoryReply], found inventory) error {
	whole := found.fingerprint
	for some := range slices.Chunk(whole.Objects, objectsPerReply) {
		if err := stream.Send(&wire.InventoryReply{Fingerprint: &wire.Fingerprint{Objects: some}}); err != nil {
			return err
		}
	}
	return stream.Send(&wire.InventoryReply{Fingerprint: &wire.Fingerprint{Rules: whole.Rules, Major: whole.Major}})
}

// addCatalogDifferences adds the objects that the twins' dumps print alike, and that differ in their catalogs.
//
// A fingerprint counts a table's triggers, keys and privileges as the table, where a dump has an entry for each, with the table's name in
// its own. An object that such an entry already tells of is not reported twice. If it also differs otherwise, that shows once the entry is mended.
func addCatalogDifferences(differences map[object]string, primary, standby *wire.Fingerprint) {
	told := map[string][]string{} // by schema
	for o := range maps.Keys(differences) {
		if o.mismatch("").In == InSchema {
			told[o.schema] = append(told[o.schema], strings.ReplaceAll(o.name, `"`, ""))
		}
	}
	for _, d := range schema.Differences(primary, standby) {
		name, _, _ := strings.Cut(strings.ReplaceAll(d.Name, `"`, ""), "(")
		if slices.ContainsFunc(told[d.Schema], func(entry string) bool { return hasWord(entry, name) }) {
			continue
		}
		switch o := (object{d.Kind, d.Schema, d.Name}); {
		case d.Missing:
			differences[o] = onPrimaryOnly
		case d.Extra:
			differences[o] = onStandbyOnly
		default:
			differences[o] = schema.BuiltOtherwise
		}
	}
}

// hasWord reports whether a name is in an entry's, such as "TABLE t", "t t_pkey", "COLUMN t.a" or "f(integer)". A cast has no name.
func hasWord(entry, name string) bool {
	spaced := strings.NewReplacer(".", " ", "(", " ")
	return name == "" || strings.Contains(" "+spaced.Replace(entry)+" ", " "+spaced.Replace(name)+" ")
}
