package status

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
)

// describeAutomatic takes the word of the coordinator that would begin an automatic failover. It goes by its own file, which may differ from ours.
func (d *diagnosis) describeAutomatic() {
	r := d.report
	r.Automatic = handoff.AutomaticSettings(d.Config.Failover)
	for _, c := range d.Config.Cluster(d.Role.Standby).Coordinators {
		var said *handoff.AutomaticState
		if json.Unmarshal(d.Coordinators[c.Name].Status.GetAutomaticFailover(), &said) == nil && said != nil && (c.Name == r.Coordinator || r.Coordinator == "") {
			r.Automatic = *said
		}
	}
	const hint = "Give the same setting failover to every coordinator and every member of etcd."
	if r.Automatic.Forbidden {
		d.warn("automatic_off", "etcd", "an automatic failover would be refused, since it is off in the configuration of etcd", hint)
	} else if d.Config.Failover.Automatic && !r.Automatic.Enabled {
		d.warn("automatic_off", r.Coordinator, "no automatic failover would begin, since it is off in the coordinator's configuration", hint)
	}
	if r.PrimaryState != PrimaryLost || d.Role.Phase == fleet.Revoked {
		return
	}
	withhold := func(code, reason, hint string) {
		r.Automatic.Withheld = append(r.Automatic.Withheld, handoff.Objection{Code: code, Reason: reason, Hint: hint})
	}
	switch {
	case d.Config.Failover.Automatic && !r.Automatic.Enabled:
		withhold("off", "It is on in this configuration, but not in the coordinator's.", "Give every coordinator the same file.")
	case r.Automatic.Enabled && r.Coordinator == "":
		withhold("no_coordinator", fmt.Sprintf("No coordinator of %s is publishing.", d.Role.Standby), "Start one, or read its log.")
	case r.Automatic.Enabled && len(r.Automatic.Withheld) == 0 && d.Role.AwaitsRejoin(d.Head):
		r.Automatic.Withheld = r.Objections // the coordinator may still be counting, but nobody should wait for it
	}
}

// printAutomatic is silent unless there is a reason to act, or all is set.
func (r *Report) printAutomatic(w io.Writer, all bool) {
	a := r.Automatic
	switch due := r.PrimaryState == PrimaryLost && r.Phase != fleet.Revoked; {
	case len(a.Withheld) > 0:
		fmt.Fprintln(w, "The automatic failover has not begun:")
		printObjections(w, a.Withheld)
	case !a.Enabled || a.Forbidden || !all && !due: // a warning says that it is forbidden
	case r.Paused:
		fmt.Fprintln(w, "The automatic failover does not begin while the standby is paused")
	default:
		fmt.Fprintf(w, "The automatic failover begins after %s without a renewal, if it loses at most %s\n", span(millis(a.AfterMillis)), span(millis(a.MaxLossMillis)))
	}
}
