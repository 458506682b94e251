package doctor

import (
	"cmp"
	"slices"

	"github.com/tidemark-db/tidemark/internal/config"
)

// checkEnrolment looks at tidemark.require_enrolment. It is waived until the server's first lease, and on from then.
func (c serverCheck) checkEnrolment(all *facts) {
	required := c.Settings["tidemark.require_enrolment"] == "on"
	switch {
	case c.unenrolled() && required && all.fleet != nil && slices.Contains(all.fleet.Role.Nodes, c.server.Node):
		c.fail(Extension, "the server has lost its enrolment, and so refuses writes", "Follow docs/runbooks/lost-enrolment.md.")
	case c.unenrolled() && required:
		c.warn(Settings, "the server is not enrolled yet and has no waiver, so it refuses writes",
			"If applications use it now: "+set("tidemark.require_enrolment", "off", "reload"))
	case !required && c.scope != nil && c.scope.Armed:
		c.fail(Settings, "tidemark.require_enrolment is off, so after a restore this server would take writes", "Start its agent, which turns it on.")
	}
}

// checkSafeguards reports what "tidemark init" would refuse. What could be waived is only a warning once it is, or once init is past.
func (c serverCheck) checkSafeguards() {
	for _, s := range c.shortfalls {
		area := cmp.Or(map[config.Waiver]Area{config.NarrowRoles: Privileges, config.VerifiedServers: Security}[s.Waiver], Settings)
		if c.cfg.Waives(s.Waiver) || s.Waiver != "" && !c.unenrolled() {
			c.warn(area, s.Fact, s.Fix)
		} else {
			c.fail(area, s.Fact, s.Fix)
		}
	}
}
