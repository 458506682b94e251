// Package release says which build of Tidemark this is, and in which format it stores things.
package release

import "runtime/debug"

// docs/reference/formats.md says where each thing carries its format.
const (
	// Format is the level of all that this release stores. The extension's version is this number and ".0".
	Format = 4
	// FormerFormat is that of the release before. This one works beside it, and keeps to it until "tidemark upgrade" has run.
	FormerFormat = 3
	// FileFormat is the format in which spools, notes and schema changes last changed. They carry it, so both releases read them.
	FileFormat = 2
)

// Former names the release that has FormerFormat. A deployment of an earlier format is upgraded by that release first.
const Former = "0.3.0 (commit 62775a52)"

// version is set by "make".
var version string

// Version is the tag or commit that this program was built from.
func Version() string {
	if version != "" {
		return version
	}
	// "go install" and "go build" note the module's version.
	if built, ok := debug.ReadBuildInfo(); ok && built.Main.Version != "" && built.Main.Version != "(devel)" {
		return built.Main.Version
	}
	return "unknown"
}
