// Package release says which build of Tidemark this is.
package release

// version is set by the linker.
var version = "unknown"

// Version is the tag or commit that this program was built from.
func Version() string { return version }
