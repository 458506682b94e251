package config

import "time"

// Failover says whether the standby takes over by itself, and when.
type Failover struct {
	// Automatic has writes resume about 8 s after the loss of a region, with nobody's help. It is off because a failover gives up the commits
	// that had not crossed the link, and cannot be called off. Turn it on if waiting for a person costs more than those. See
	// journal/a-failover-that-needs-nobody.md.
	Automatic bool `yaml:"automatic,omitempty"`
	// After is for how long no node of the primary must have renewed its lease.
	After time.Duration `yaml:"after,omitempty"`
	// MaxLoss is the furthest that the secured watermark may lie before the last renewal.
	MaxLoss time.Duration `yaml:"max_loss,omitempty"`
	// SuspendMaxLoss suspends the setting tidemark.max_loss after each failover, so that such commits resume with all others. It is off because a second
	// disaster before the rejoin could lose them. Turn it on if refusing them costs more. See journal/commits-that-cannot-be-lost.md.
	SuspendMaxLoss bool `yaml:"suspend_max_loss,omitempty"`
}

// DefaultFailover is what a configuration has that does not mention it.
func DefaultFailover() Failover { return Failover{After: 7 * time.Second, MaxLoss: time.Second} }

func (c *Config) checkFailover(k *checker) {
	f := c.Failover
	k.require(f.After > 0, "failover.after must be above 0, not %v", f.After)
	k.require(!f.Automatic || f.After >= c.Lease,
		"failover.after must be at least the lease of %v, not %v: the standby could not take writes any sooner", c.Lease, f.After)
	k.require(f.MaxLoss >= 0, "failover.max_loss must be at least 0s, not %v", f.MaxLoss)
}
