// Package release says which release of Tidemark this is, and in which format it stores things.
package release

const (
	// Version is this release's number. "--version" prints it, the packages take it from there, and it heads CHANGELOG.md.
	Version = "0.5.0"
	// Former names the release that has FormerFormat. A deployment of an earlier format is upgraded by that release first.
	Former = "0.4.0 (commit c840de6a)"
)

// docs/reference/formats.md says where each thing carries its format.
const (
	// Format is the level of all that this release stores. The extension's version is this number and ".0".
	Format = 5
	// FormerFormat is that of the release before. This one works beside it, and keeps to it until "tidemark upgrade" has run.
	FormerFormat = 4
	// FileFormat is the format in which spools, notes and schema changes last changed. They carry it, so both releases read them.
	FileFormat = 2
)
