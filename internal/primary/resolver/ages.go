package resolver

import "time"

// prepared is a row of pg_prepared_xacts.
type prepared struct {
	GID string
	// Age is by the server's wall clock, which may have been stepped.
	Age time.Duration
}

// ages remembers when each prepared transaction was first listed.
type ages struct{ firstSeen map[string]time.Time }

// overdue gives those that are older than grace by either clock. The server's counts the time before this agent started;
// ours cannot be stepped back.
func (a *ages) overdue(listed []prepared, now time.Time, grace time.Duration) (gids []string) {
	firstSeen := make(map[string]time.Time, len(listed))
	for _, p := range listed {
		first, ok := a.firstSeen[p.GID]
		if !ok {
			first = now
		}
		firstSeen[p.GID] = first
		if max(p.Age, now.Sub(first)) >= grace {
			gids = append(gids, p.GID)
		}
	}
	a.firstSeen = firstSeen
	return gids
}
