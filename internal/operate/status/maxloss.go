package status

import (
	"fmt"
	"time"
)

// describeMaxLoss says whether tidemark.max_loss is suspended, or may be refusing commits.
func (d *diagnosis) describeMaxLoss() {
	r := d.report
	if s := d.Suspension; s != nil {
		r.Suspension = s
		d.warn("max_loss_suspended", string(d.Role.Primary), fmt.Sprintf("tidemark.max_loss has been suspended since %s, by %s", s.Began.Format(time.RFC3339), s.By),
			`That ends by itself once commits are secured again. "tidemark max-loss enforce" ends it now.`)
		return
	}
	cause := "the secured watermark is too old"
	for _, p := range d.pairs {
		if why := p.progress().GetSecuredAlone(); why != "" {
			cause = fmt.Sprintf("only one machine of the standby has the commits of %s: %s", p.name, why)
		}
	}
	for _, p := range d.pairs {
		db := d.Agents[p.primary.server].Status.GetDatabase()
		if db.GetWritable() && db.GetMaxLoss().GetRefusing() {
			d.warn("max_loss_refusing", string(p.primary.server), "commits with tidemark.max_loss are being refused, because "+cause,
				`Mend what holds it back. To go on without that protection, run "tidemark max-loss suspend".`)
		}
	}
}
