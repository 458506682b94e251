package verify

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/database"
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
//
// Only a finding from the fingerprint stops a failover, and this comparison's findings replace the recorded ones. So while the node is
// known to have a misbuilt object, all that the fingerprint finds is reported as such, however the dumps print it.
func addCatalogDifferences(differences map[object]string, primary, standby *wire.Fingerprint, misbuilt bool) {
	told := map[string][]string{} // by schema
	for o := range differences {
		if o.mismatch("").In == InSchema {
			told[o.schema] = append(told[o.schema], strings.ReplaceAll(o.name, `"`, ""))
		}
	}
	for _, d := range schema.Differences(primary, standby) {
		name, _, _ := strings.Cut(strings.ReplaceAll(d.Name, `"`, ""), "(")
		if misbuilt && !d.Extra || !slices.ContainsFunc(told[d.Schema], func(entry string) bool { return hasWord(entry, name) }) {
			differences[object{d.Kind, d.Schema, d.Name}] = d.Detail()
		}
	}
}

// hasWord reports whether a name is in an entry's, such as "TABLE t", "t t_pkey", "COLUMN t.a" or "f(integer)". A cast has no name.
func hasWord(entry, name string) bool {
	spaced := strings.NewReplacer(".", " ", "(", " ")
	return name == "" || strings.Contains(" "+spaced.Replace(entry)+" ", " "+spaced.Replace(name)+" ")
}

// Misbuilt names an object that a copy or a refill of a standby's node could not rebuild as it was, or is empty. It goes by what
// was last found, and needs nothing from the primary.
func Misbuilt(ctx context.Context, q database.Querier) (string, error) {
	found, err := recordedFindings(ctx, q)
	if at := slices.IndexFunc(found, func(m Mismatch) bool { return schema.BlamesDump(m.Detail) }); at >= 0 {
		return cmp.Or(found[at].Object, "table "+found[at].Shard+"."+found[at].Table), nil
	}
	return "", err
}
