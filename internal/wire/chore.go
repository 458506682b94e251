package wire

// The names of chores.
const (
	ChoreVerify  = "verify"
	ChoreArchive = "archive"
)
