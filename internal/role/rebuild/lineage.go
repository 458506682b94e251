package rebuild

import (
	"slices"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// The history of the role record can part. One cluster is promoted while the other is down, and then the other, which never heard
// of that, is rebuilt without the first. Each has then taken writes that the other lacks, and their epochs were counted apart. No
// count can say whose writes matter more, so the operator does.
//
// To the later reign the other cluster is an ordinary deposed primary, whose writes a rejoin lists. The earlier reign's record has
// no place for the writes of a later one, so if the operator chooses that cluster it begins a new reign. See beginAnew.

// chooseLineage gives the record to go on from. highest is the one that ranks highest by its counts.
func (e evidence) chooseLineage(highest fleet.Role) (fleet.Role, error) {
	chosen := highest
	for _, r := range e.servers {
		if r.pins.Led.Reign > chosen.Reign && r.role.Reign >= r.pins.Led.Reign {
			chosen = r.role
		}
	}
	// A cluster that was rebuilt before the chosen record's etcd was made has been deposed on an operator's word since.
	rebuiltLater := func(r record) bool {
		return r.Cluster != chosen.Primary && r.pins.Led.Contradicts(chosen)
	}
	if chosen.Reign == highest.Reign && !slices.ContainsFunc(e.servers, rebuiltLater) {
		return chosen, nil
	}
	var witness fleet.ServerName
	for _, r := range e.servers {
		if r.Cluster != chosen.Primary || r.role.Reign != chosen.Reign {
			continue
		}
		if slices.Contains(e.believed, string(r.Name)) {
			return chosen, nil
		}
		witness = r.Name
	}
	if witness == "" {
		return chosen, nil // the later reign's primary does not answer, so the operator must name it in --without
	}
	other := fleet.ServerName("SERVER")
	for _, r := range e.servers {
		if r.Cluster != chosen.Standby || r.role.Primary != r.Cluster {
			continue
		}
		if slices.Contains(e.believed, string(r.Name)) {
			return r.role, nil
		}
		other = r.Name
	}
	return chosen, problem.New(problem.Refused, "cannot rebuild: the records of %q and %q have parted, and each may have taken writes", chosen.Primary, chosen.Standby).
		WithDetail("%s has been the primary since epoch %d. %s never heard of that, and has been rebuilt as the primary since. Nothing was changed.",
			chosen.Primary, chosen.Reign, chosen.Standby).
		WithHint(`To go on with %s, run "tidemark rebuild --believe %s". A rejoin then lists what %s committed. To go on with %s instead, give --believe %s.`,
			chosen.Primary, witness, chosen.Standby, chosen.Standby, other)
}
