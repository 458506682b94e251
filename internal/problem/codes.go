package problem

// The codes that more than one package raises or tests for. Others are declared where they are raised.
const (
	// BadConfig: the configuration file or the command line is wrong.
	BadConfig Code = "bad_config"
	// Unreachable: a server, an agent or a quorum of etcd did not answer.
	Unreachable Code = "unreachable"
	// Refused: the request is unsafe in the present state, and nothing was changed.
	Refused Code = "refused"
	// Forbidden: the caller's certificate is not accepted, or its role may not do this.
	Forbidden Code = "forbidden"
	// Incompatible: the other end runs a release that this one cannot work with.
	Incompatible Code = "incompatible"
	// Unhealthy: a check that was asked for found something wrong.
	Unhealthy Code = "unhealthy"
	// Superseded: another process has taken over this work.
	Superseded Code = "superseded"
	// WrongPeer: the other end is not the server or twin that the configuration names.
	WrongPeer Code = "wrong_peer"
	// Corrupt: stored or received bytes fail their checksum or cannot be parsed.
	Corrupt Code = "corrupt"
	// Diverged: the standby's rows are not the primary's.
	Diverged Code = "diverged"
	// StreamGap: the primary's log cannot continue from where the standby is.
	StreamGap Code = "stream_gap"
	// NoSuchPoint: the sync point does not exist or is past retention.
	NoSuchPoint Code = "no_such_point"
)
