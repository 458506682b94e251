package status

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/maxloss"
	"github.com/tidemark-db/tidemark/internal/store"
)

// describeMaxLoss says whether tidemark.max_loss is suspended, or may be refusing commits.
func (d *diagnosis) describeMaxLoss() {
	r := d.report
	if s := d.Suspension; s != nil {
		r.Suspension = s
		fact := fmt.Sprintf("tidemark.max_loss has been suspended since %s, by %s", s.Began.Format(time.RFC3339), s.By)
		if s.Reason != "" {
			fact += fmt.Sprintf(" (%s)", oneLine(s.Reason))
		}
		d.warn("max_loss_suspended", string(d.Role.Primary), fact, endOf(*s, d.At)+` "tidemark max-loss enforce" ends it now.`)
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

// endOf says when a suspension will end by itself.
func endOf(s store.Suspension, now time.Time) string {
	text := "It ends by itself once commits are secured again"
	if s.AtLeastUntil.After(now) {
		text += ", but not before " + s.AtLeastUntil.Format(time.RFC3339)
	}
	if unneeded := s.Began.Add(maxloss.UnneededFor); !s.Needed && unneeded.After(now) && unneeded.After(s.AtLeastUntil) {
		text += ". If the watermark does not stand still first, it lasts until " + unneeded.Format(time.RFC3339)
	}
	return text + "."
}
