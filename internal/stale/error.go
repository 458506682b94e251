package stale

import "github.com/tidemark-db/tidemark/internal/problem"

// Code is the code for an etcd that has gone back.
const Code problem.Code = "stale_etcd"

// RebuildHint goes with Code.
const RebuildHint = `If this lasts, etcd has lost its data or was restored from an old snapshot. Run "tidemark rebuild".`

// Refuse gives the error for a fact that shows etcd to be stale.
func Refuse(fact string) *problem.Error {
	return problem.New(Code, "could not use etcd's records: %s", fact).WithHint(RebuildHint)
}

// Err is nil unless etcd is stale.
func (v Verdict) Err() error {
	if !v.Stale {
		return nil
	}
	return Refuse(v.Fact())
}
