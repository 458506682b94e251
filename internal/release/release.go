// Package release says which build of Tidemark this is, and in which format it stores things.
package release

import "runtime/debug"

// Format is the level of all that this release stores, and of its protocol. The extension's version is this number and ".0".
// docs/reference/formats.md says where each thing carries it.
const Format = 2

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
